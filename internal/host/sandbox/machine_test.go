package sandbox

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// hasOwnFolders runs the test again in a mount namespace where those folders are empty, and reports true only there.
func hasOwnFolders(t *testing.T, dirs ...string) bool {
	const mark = "TIDEWELL_TEST_OWN_FOLDERS"
	if os.Getenv(mark) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env, again.SysProcAttr = append(os.Environ(), mark+"=1"), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		output, err := again.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return false
	}
	for _, dir := range dirs {
		require.NoError(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "mode=755"))
	}
	return true
}

func appCell(t *testing.T, shared ...string) (*Box, *Cell) {
	factory, err := New(Options{SharedDirs: shared, HiddenDirs: []string{"/etc/private"}, EmptyDir: t.TempDir(), NoCgroups: true, Logger: slog.Default()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, factory.Close()) })
	box, err := factory.Take()
	require.NoError(t, err)
	t.Cleanup(box.Close)
	cell, err := box.Claim(Tenant{User: "app", UID: 7, AppFolder: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(cell.Close)
	return box, cell
}

// readerIn returns a function that gives a file's content as the cell sees it, or "".
func readerIn(t *testing.T, box *Box, cell *Cell) func(path string) string {
	namespace, err := os.Open(proc.Path(cell.Init.PID(), "ns/mnt"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = namespace.Close() })
	return func(path string) string {
		box.factory.updateEtc(0) // not to wait for etcGap
		var content []byte
		require.NoError(t, stub.OnOwnThread(func() error {
			err := enter(namespace, unix.CLONE_NEWNS)
			content, _ = os.ReadFile(path)
			return err
		}))
		return string(content)
	}
}

func TestLinksInOptLeadToWhatIsShown(t *testing.T) {
	t.Parallel()
	if !hasOwnFolders(t, "/opt", "/usr/local/sbin") {
		return
	}
	writeFiles(t, "/opt", "found", "node-22/bin/node", "tools/v3/run", "tools/token", "agent/token")
	for link, target := range map[string]string{
		"/usr/local/sbin/node": "/opt/node/bin/node", "/opt/node": "lts", "/opt/lts": "../opt/node-22", "/opt/tools/current": "v3", "/opt/other": "agent",
	} {
		require.NoError(t, os.Symlink(target, link))
	}
	box, cell := appCell(t, "/opt/tools/current")
	read := readerIn(t, box, cell)
	for path, want := range map[string]string{"/usr/local/sbin/node": "found", "/opt/tools/current/run": "found", "/opt/tools/token": "", "/opt/other/token": ""} {
		require.Equal(t, want, read(path), path)
	}
}

func TestARunningCellSeesChangesInEtc(t *testing.T) {
	t.Parallel()
	if !hasOwnFolders(t, etcDir) {
		return
	}
	writeFiles(t, etcDir, "old", "ssl/certs/changed", "ssl/certs/revoked", "private/key")
	box, cell := appCell(t, etcDir)
	read := readerIn(t, box, cell)
	require.Empty(t, read("/etc/private/key"))
	roots := func() string {
		return read("/etc/ssl/certs/changed") + "," + read("/etc/ssl/certs/added") + "," + read("/etc/ssl/certs/revoked")
	}
	require.Equal(t, "old,,old", roots())
	writeFiles(t, etcDir, "new", "ssl/certs/changed", "ssl/certs/added")
	require.NoError(t, os.Remove("/etc/ssl/certs/revoked"))
	require.Eventually(t, func() bool { return roots() == "new,new," }, 30*time.Second, 100*time.Millisecond)
}

func TestAnAppSeesEachUpdateOfWhatItHolds(t *testing.T) {
	t.Parallel()
	if !hasOwnFolders(t, optDir) {
		return
	}
	writeFiles(t, optDir, "1", "lib.so", "tool/bin")
	box, cell := appCell(t, optDir)
	read := readerIn(t, box, cell)
	hold := &stub.Table{}
	for _, path := range []string{"/opt/lib.so", "/opt/tool/bin"} {
		hold.Call(unix.SYS_OPEN, path, unix.O_RDONLY)
	}
	require.NoError(t, cell.Init.Run(hold))
	for _, version := range []string{"2", "3"} {
		require.NoError(t, os.RemoveAll("/opt/tool"))
		writeFiles(t, optDir, version, "lib.so", "tool/bin", "tool/"+version)
		require.NoError(t, box.coverReplaced())
		for _, path := range []string{"/opt/lib.so", "/opt/tool/bin", "/opt/tool/" + version} {
			require.Equal(t, version, read(path), path)
		}
	}
	require.True(t, cell.HoldsReplaced())

	mounts, err := proc.Mounts(cell.Init.PID())
	require.NoError(t, errors.Join(err, box.coverReplaced()))
	later, err := proc.Mounts(cell.Init.PID())
	require.NoError(t, err)
	require.Len(t, later, len(mounts))

	writeFiles(t, optDir, "4", "lib.so")
	require.Eventually(t, func() bool { return read("/opt/lib.so") == "4" }, time.Minute, 100*time.Millisecond)

	latest := box.files.current()
	require.NoError(t, unix.Mount("tmpfs", "/opt/tool", "tmpfs", 0, ""))
	require.NoError(t, errors.Join(box.coverReplaced(), box.Refresh()))
	require.Same(t, latest, box.files.current(), "no new view would show a later mount")
}

func TestWhatIsSharedMayBeReplacedOrRemoved(t *testing.T) {
	t.Parallel()
	if !hasOwnFolders(t, optDir) {
		return
	}
	writeFiles(t, optDir, "old", "file", "node/bin", "gone", "left/file")
	box, running := appCell(t, "/opt/file", "/opt/node", "/opt/gone", "/opt/left")
	require.NoError(t, errors.Join(os.RemoveAll("/opt/node"), os.Remove("/opt/gone"), os.RemoveAll("/opt/left")))
	writeFiles(t, optDir, "new", "file", "node/bin")
	later, err := box.factory.Take()
	require.NoError(t, err)
	defer later.Close()
	cell, err := later.Claim(Tenant{User: "app", UID: 8})
	require.NoError(t, err)
	defer cell.Close()
	read := readerIn(t, later, cell)
	require.Equal(t, "newnew", read("/opt/file")+read("/opt/node/bin")+read("/opt/gone")+read("/opt/left/file"))
	require.NoError(t, box.coverReplaced())
	require.Equal(t, "new", readerIn(t, box, running)("/opt/node/bin"))
}
