package ops

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestThePackagedBinaryWakesAnAppOutsideTheCheckout(t *testing.T) {
	t.Parallel()
	root := harness.TempDir(t)
	run := func(dir string, argv ...string) string {
		cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	deb := filepath.Join(root, "tidewell.deb")
	run("../..", "packaging/build-deb", harness.Binary(t, false), deb)
	run(root, "dpkg-deb", "--extract", deb, "installed")
	binary := filepath.Join(root, "installed/usr/bin/tidewell")
	require.FileExists(t, filepath.Join(root, "installed/lib/systemd/system/tidewell.service"))
	require.FileExists(t, filepath.Join(root, "installed/usr/share/doc/tidewell/CHANGELOG.md"), "it has the steps of an upgrade")
	require.Contains(t, run(root, binary, "doctor"), "can run a node")

	c := harness.Start(t, harness.Options{})
	for _, n := range c.Nodes {
		n.Argv[0] = binary
	}
	c.Binary = binary
	c.Restart(c.Nodes...)
	c.Deploy("hello", harness.NodeApp(t, nil))
	count(t, c, c.Nodes[0])
	c.Sleep("hello")
	got, wake := count(t, c, c.Nodes[1])
	require.Equal(t, counters{2, 2, 2}, got)
	require.Equal(t, "image", wake)
}

func TestDoctorNamesWhatIsMissing(t *testing.T) {
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), "setpriv", "--reuid=65534", "/proc/self/fd/3", "doctor", "--redis-server", "/nowhere/redis-server")
	binary, err := os.Open(harness.Binary(t, false)) // its folder is root's alone
	require.NoError(t, err)
	defer binary.Close()
	cmd.ExtraFiles = []*os.File{binary}
	out, err := cmd.CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `(?s)not root.*redis-server`, string(out))
}
