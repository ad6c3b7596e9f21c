package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// Only some kernels misname such mappings. So beside what this one says, the test gives what those would.
func TestAFileThatIsMappedThroughTwoOverlaysHasTheNameThatItsProcessSees(t *testing.T) {
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	writeFiles(t, dir, "1", "lower/usr/lib/a.so", "lower/usr/lib/gone.so", "lower/usr/bin/b", "lower/opt/lib/a.so", "lower/opt/c")
	runtime.LockOSThread() // for good, as it gets mounts of its own
	require.NoError(t, errors.Join(unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")))
	for _, name := range []string{"upper", "work", "empty", "machine", "usr", "opt"} {
		require.NoError(t, os.Mkdir(at(name), 0o755))
	}
	require.NoError(t, unix.Mount("", at("machine"), "overlay", 0, fmt.Sprintf("lowerdir=%s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", dir)))
	defer unix.Unmount(at("machine"), unix.MNT_DETACH) //nolint:errcheck // the folder's removal tells
	overlays := map[string]*overlay{}
	for _, name := range []string{"opt", "usr"} {
		o, err := newOverlay(at("machine/"+name), at("empty"), readOnly)
		require.NoError(t, err)
		defer o.close()
		require.NoError(t, (&root{}).attach(o.mount, at(name)))
		defer unix.Unmount(at(name), unix.MNT_DETACH) //nolint:errcheck // the same
		overlays[name] = o
	}
	seen := func(name string) proc.Mapped {
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(at(name), &stat))
		return proc.Mapped{Device: stat.Dev, Inode: stat.Ino, Name: at(name)}
	}
	requireCorrected := func(want proc.Mapped) {
		t.Helper()
		shown := proc.Mapped{Device: overlays["usr"].beneath.device, Inode: want.Inode, Name: want.Name[len(at("usr")):]}
		require.Equal(t, want, proc.SightOf(unix.Gettid()).Of(shown))
		require.Equal(t, want, proc.SightOf(unix.Gettid()).Of(want))
	}
	for _, name := range []string{"usr/lib/a.so", "opt/lib/a.so", "usr/bin/b", "opt/c"} {
		requireCorrected(seen(name))
	}
	direct := seen("machine/usr/bin/b")
	require.Equal(t, direct, proc.SightOf(unix.Gettid()).Of(direct))

	file, err := os.Open(at("usr/bin/b"))
	require.NoError(t, err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
	require.NoError(t, errors.Join(err, file.Close()))
	lines, err := proc.Read(unix.Gettid(), "maps")
	require.NoError(t, errors.Join(err, unix.Munmap(mapped)))
	var names []string
	for line := range strings.SplitSeq(lines, "\n") {
		names = append(names, proc.SightOf(unix.Gettid()).NameIn(line))
	}
	require.Contains(t, names, at("usr/bin/b"))

	former := []proc.Mapped{seen("usr/bin/b"), seen("usr/lib/gone.so")}
	writeFiles(t, dir, "2", "machine/usr/bin/b")
	require.NoError(t, errors.Join(os.Remove(at("machine/usr/lib/gone.so")), os.RemoveAll(at("machine/opt/lib"))))
	for _, o := range overlays {
		refreshOverlay(o.mount)
	}
	for _, want := range former {
		want.Name += proc.DeletedSuffix
		requireCorrected(want)
	}
}
