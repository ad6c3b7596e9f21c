package volume

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAGuardRefusesEveryChangeToFiles(t *testing.T) {
	var guards Posts[Guard]
	f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{Guards: &guards})
	require.NoError(t, os.MkdirAll(f.path("a/b"), 0o755))
	f.write("old", []byte("kept"))
	file, err := open(f.path("old"), unix.O_RDWR)
	require.NoError(t, err)
	defer file.Close()
	var namings atomic.Int32
	recall := guards.Post(func(_ int, isNaming bool) bool {
		if isNaming {
			namings.Add(1)
		}
		return false
	})
	_, written := file.WriteString("lost")
	for i, err := range []error{
		written, file.Truncate(0), unix.Fallocate(int(file.Fd()), 0, 0, 10), unix.Unlink(f.path("old")),
		writeSynced(f.path("a/b/new"), nil), unix.Mkfifo(f.path("pipe"), 0o600), unix.Symlink("old", f.path("soft")),
		unix.Link(f.path("old"), f.path("hard")), unix.Rename(f.path("old"), f.path("moved")),
	} {
		require.ErrorIs(t, err, unix.EROFS, "change %d", i)
	}
	recall()
	f.requireContent("old", []byte("kept"))
	f.write("later", nil)
	require.EqualValues(t, 5, namings.Load())
}
