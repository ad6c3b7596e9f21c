package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

// Bootsnap lists a folder again only if its time has changed.
func TestBootsnapSeesTheFileThatAReleaseAdds(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	dir := harness.Folder(t, map[string]string{"Procfile": "web: ruby server.rb", "lib/basket.rb": "", "server.rb": `
require "socket"; require "msgpack"; require "bootsnap"
Bootsnap.setup(cache_dir: "/data/cache", development_mode: false)
$LOAD_PATH.unshift "/app/lib"
require ENV["LIBRARY"]
Socket.tcp_server_loop("0.0.0.0", ENV["PORT"]) do |visitor|
  visitor.write "HTTP/1.0 200 OK\r\n\r\n#{ENV["LIBRARY"]}" if visitor.gets("\r\n\r\n")
rescue SystemCallError
ensure
  visitor.close
end`})
	require.NoError(t, os.Chtimes(filepath.Join(dir, "lib"), time.Time{}, time.Now().Add(-time.Hour)))
	c.Deploy("shop", dir, "-e", "LIBRARY=basket")
	harness.WriteFiles(t, dir, map[string]string{"lib/voucher.rb": ""})
	c.Deploy("shop", dir, "-e", "LIBRARY=voucher")
	require.Equal(t, "voucher", c.Get(c.Live(), "shop", "/").Body)
}
