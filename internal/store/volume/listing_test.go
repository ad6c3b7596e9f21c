package volume

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAWalkGoesOnInAnotherMountThoughNamesHaveGone(t *testing.T) {
	f := newFixture(t)
	var want, got []string
	for i := range 300 {
		want = append(want, fmt.Sprint("job", i))
		require.NoError(t, unix.Mknod(f.path(want[i]), unix.S_IFREG|0o600, 0))
	}
	buffer := make([]byte, 2000)
	for offset, more := int64(0), true; more; f.sleep() {
		dir, err := open(f.dir, unix.O_DIRECTORY)
		require.NoError(t, err)
		_, err = dir.Seek(offset, io.SeekStart)
		require.NoError(t, err)
		size, err := unix.Getdents(int(dir.Fd()), buffer)
		require.NoError(t, err)
		offset, err = dir.Seek(0, io.SeekCurrent)
		require.NoError(t, err)
		require.NoError(t, dir.Close())
		_, _, names := unix.ParseDirent(buffer[:size], -1, nil)
		for _, name := range names {
			require.NoError(t, unix.Unlink(f.path(name)))
		}
		got, more = append(got, names...), size > 0
	}
	require.ElementsMatch(t, want, got)
}
