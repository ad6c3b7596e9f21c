package sandbox

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
	"tidewell/internal/host/sandbox/sandboxtest"
)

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
	if !sandboxtest.HasOwnFolders(t, "/opt", "/usr/local/sbin") {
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

func TestLinksInOptAreFollowedAsTheyChange(t *testing.T) {
	t.Parallel()
	if !sandboxtest.HasOwnFolders(t, "/opt", "/usr/local/sbin") {
		return
	}
	point := func(link, target string) {
		require.NoError(t, errors.Join(os.Symlink(target, link+".new"), os.Rename(link+".new", link)))
	}
	for _, version := range []string{"1", "2", "3"} {
		writeFiles(t, optDir, version, "t-"+version+"/run", "tools/v"+version+"/run")
	}
	point("/usr/local/sbin/t", "/opt/t/run")
	point("/opt/t", "t-1")
	point("/opt/tools/current", "v1")
	box, running := appCell(t, "/opt/tools/current")
	expect := func(want map[string]string) {
		t.Helper()
		later, err := box.factory.Take()
		require.NoError(t, err)
		defer later.Close()
		woken, err := later.Claim(Tenant{User: "app", UID: 8})
		require.NoError(t, err)
		defer woken.Close()
		require.NoError(t, box.coverReplaced())
		for path, content := range want {
			require.Equal(t, content, readerIn(t, later, woken)(path), "%s after a wake", path)
			require.Equal(t, content, readerIn(t, box, running)(path), "%s while running", path)
		}
	}
	expect(map[string]string{"/usr/local/sbin/t": "1", "/opt/tools/current/run": "1", "/opt/t-2/run": ""})

	point("/opt/t", "t-2")
	expect(map[string]string{"/usr/local/sbin/t": "2", "/opt/t-1/run": "1", "/opt/t-3/run": ""})
	require.True(t, box.factory.Shows("/opt/t-2/run"))
	require.False(t, running.HoldsReplaced(nil), "it needs no renewal")

	point("/opt/tools/current", "v2")
	expect(map[string]string{"/opt/tools/current/run": "2", "/opt/tools/v3/run": ""})

	require.NoError(t, os.RemoveAll("/opt/t-1"))
	point("/opt/t-1", "tools") // what was shown there must not make this so
	point("/usr/local/sbin/u", "/opt/t-3/run")
	expect(map[string]string{"/usr/local/sbin/t": "2", "/usr/local/sbin/u": "3", "/opt/t-1/run": "", "/opt/t-1/v3/run": ""})

	writeFiles(t, "/usr/local/sbin", "outside", "elsewhere/run")
	point("/opt/t", "/usr/local/sbin/elsewhere")
	expect(map[string]string{"/usr/local/sbin/t": "outside"})

	require.NoError(t, os.Remove("/opt/t"))
	expect(map[string]string{"/opt/t/run": "", "/usr/local/sbin/u": "3"})

	require.NoError(t, os.RemoveAll("/opt/t-3"))
	writeFiles(t, optDir, "anew", "t-3/run")
	expect(map[string]string{"/usr/local/sbin/u": "anew"})
}

func TestAProcessWhoseMapsCannotBeReadMayMapAnything(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	writeFiles(t, dir, "0-1 r--p 0 0:0 1 /lib/a.so\n", "1/maps", "2/maps/is-a-folder")
	root, err := os.OpenRoot(dir)
	require.NoError(t, err)
	defer root.Close()
	for pid, want := range map[string]bool{"1": false, "2": true, "ended": false} {
		require.Equal(t, want, Member{root: root, pid: pid}.MapsAny(func(name string) bool { return name == "/lib/b.so" }), pid)
	}
}

func TestARunningCellSeesChangesInEtc(t *testing.T) {
	t.Parallel()
	if !sandboxtest.HasOwnFolders(t, etcDir) {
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
	if !sandboxtest.HasOwnFolders(t, optDir) {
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
	require.True(t, cell.HoldsReplaced(nil))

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
	if !sandboxtest.HasOwnFolders(t, optDir) {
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

func TestASecondNodeKnowsThatItIsNotAlone(t *testing.T) {
	t.Parallel()
	if !sandboxtest.HasOwnFolders(t, "/usr") {
		return
	}
	for range 2 {
		first, isAlone := announce()
		require.True(t, isAlone)
		second, isAlone := announce()
		require.False(t, isAlone)
		require.NoError(t, errors.Join(first.Close(), second.Close()))
	}
}
