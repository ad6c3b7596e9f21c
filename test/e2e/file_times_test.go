package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestFilesKeepTheirTimesThroughATakeoverAndARestore(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	run := func(script string) string { return c.Tidewell("run", "hello", "--", "sh", "-c", script) }
	require.NotContains(t, run("stat -c '%w %x %y' /data /app /app/node_modules /tmp"), "1970-")
	const show = "stat -c '%w %x %y' /data/up/a"
	want := run("mkdir /data/up; echo photo > /data/up/a; cat /data/up/a > /dev/null; " + show)
	require.Regexp(t, `^20\d\d-`, want)
	c.Sleep("hello")

	c.Owner("hello").Kill()
	c.GetPatiently(c.Live(), "hello", "/")
	require.Equal(t, want, run(show))

	backup := filepath.Join(t.TempDir(), "backup")
	c.Tidewell("backup", "hello", backup)
	c.Tidewell("restore", "hello", backup, "--yes")
	require.Equal(t, want, run(show))
}
