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

func TestAnUpgradeOfThePackageAsksNothingAndKeepsTheFlags(t *testing.T) {
	t.Parallel()
	dir := harness.TempDir(t)
	// The earlier packages had the flags as a conffile. The scripts are left out, since they would restart this machine's node.
	upgrade := exec.CommandContext(t.Context(), "bash", "-ec", `
		mkdir -p old root/var/lib/dpkg/{info,updates}
		git -C "$0" archive 53947997 packaging docs CHANGELOG.md | tar -x -C old
		install() {
			"$1/packaging/build-deb" /bin/true whole.deb
			dpkg-deb -R whole.deb "$2" && rm "$2"/DEBIAN/{postinst,prerm} && dpkg-deb -b "$2" "$2.deb"
			dpkg --root root --log /dev/null --refuse-all --force-depends --install "$2.deb"
		}
		install old earlier
		echo 'TIDEWELL_FLAGS="--name mine"' > root/etc/default/tidewell
		install "$0" later
		grep mine root/etc/default/tidewell`)
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)
	upgrade.Args, upgrade.Dir = append(upgrade.Args, repository), dir
	out, err := upgrade.CombinedOutput()
	require.NoError(t, err, "%s", out)
}
