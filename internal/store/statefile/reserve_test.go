package statefile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheReserveLendsItsInode(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, unix.Mount("", dir, "tmpfs", 0, "size=64m,nr_inodes=16"))
	defer func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) }()
	reserve := NewReserve(dir)
	save := func() error { return format.Save(filepath.Join(dir, "file"), "content") }
	require.NoError(t, save())
	for range 2 {
		for _, err := os.MkdirTemp(dir, ""); err == nil; {
			_, err = os.MkdirTemp(dir, "")
		}
		require.ErrorIs(t, save(), unix.ENOSPC)
		require.NoError(t, reserve.Lend(save))
	}
}
