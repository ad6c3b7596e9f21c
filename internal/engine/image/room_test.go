package image

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

func TestAnImageThatDoesNotFitLeavesRoomForTheLogs(t *testing.T) {
	const diskBytes = 160 << 20
	for dispensable, leftBytes := range map[bool]int64{false: statefile.LeastLeftBytes, true: diskBytes / 2} {
		dir := t.TempDir()
		require.NoError(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "size=160m"))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
		w, err := NewWriter(t.Context(), dir, nil, Options{Dispensable: dispensable})
		require.NoError(t, err)
		page := make([]byte, PageSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(page)
		for err == nil {
			_, err = w.Append(page)
		}
		require.ErrorIs(t, err, unix.ENOSPC)
		free, err := statefile.FreeBytes(dir)
		require.NoError(t, err)
		require.InDelta(t, leftBytes+4<<20, free, 4<<20)
		w.Close()
	}
}
