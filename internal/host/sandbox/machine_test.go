package sandbox

import (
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

// readerInCell returns a function that gives a file's content as a cell sees it, or "".
func readerInCell(t *testing.T, shared ...string) func(path string) string {
	factory, err := New(Options{SharedDirs: shared, NoCgroups: true, Logger: slog.Default()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, factory.Close()) })
	box, err := factory.Take()
	require.NoError(t, err)
	t.Cleanup(box.Close)
	cell, err := box.Claim(Tenant{User: "app", UID: 7})
	require.NoError(t, err)
	t.Cleanup(cell.Close)
	namespace, err := os.Open(proc.Path(cell.Init.PID(), "ns/mnt"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = namespace.Close() })
	return func(path string) string {
		factory.updateEtc(0) // not to wait for etcGap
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
	read := readerInCell(t, "/opt/tools/current")
	for path, want := range map[string]string{"/usr/local/sbin/node": "found", "/opt/tools/current/run": "found", "/opt/tools/token": "", "/opt/other/token": ""} {
		require.Equal(t, want, read(path), path)
	}
}

func TestARunningCellSeesChangesInEtc(t *testing.T) {
	t.Parallel()
	if !hasOwnFolders(t, etcDir) {
		return
	}
	writeFiles(t, etcDir, "old", "ssl/certs/changed", "ssl/certs/revoked")
	read := readerInCell(t)
	roots := func() string {
		return read("/etc/ssl/certs/changed") + "," + read("/etc/ssl/certs/added") + "," + read("/etc/ssl/certs/revoked")
	}
	require.Equal(t, "old,,old", roots())
	writeFiles(t, etcDir, "new", "ssl/certs/changed", "ssl/certs/added")
	require.NoError(t, os.Remove("/etc/ssl/certs/revoked"))
	require.Eventually(t, func() bool { return roots() == "new,new," }, 30*time.Second, 100*time.Millisecond)
}
