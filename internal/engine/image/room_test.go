package image

import (
	"fmt"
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

func TestAFirstImageGivesUpItsSecondHalfToFit(t *testing.T) {
	const pages = 20_000 // which take 46 MiB
	for diskBytes, keeps := range map[int]bool{statefile.LeastLeftBytes + 64<<20: false, statefile.LeastLeftBytes + 256<<20: true} {
		h := &heap{t: t, dir: t.TempDir(), seeds: map[uint64]uint64{}, isHot: func(page uint64) (hot, later bool) { return true, page%100 > 0 }}
		require.NoError(t, unix.Mount("tmpfs", h.dir, "tmpfs", 0, fmt.Sprint("size=", diskBytes)))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(h.dir, unix.MNT_DETACH)) })
		all := make([]uint64, pages)
		for i := range all {
			all[i] = uint64(i)
		}
		h.save(all)
		require.NoError(t, h.read(h.dir, Options{}))
		img := h.open(Options{})
		require.Len(t, img.Memories[0].Hot, map[bool]int{false: pages / 100, true: pages}[keeps])
		img.Close()
	}
}

func TestAFirstImageGivesUpItsSecondHalfToFitAnotherDisk(t *testing.T) {
	const pages = 20_000
	for freeBytes, hot := range map[int64]int{statefile.LeastLeftBytes + 64<<20: pages / 100, statefile.LeastLeftBytes + 256<<20: pages} {
		h := &heap{t: t, dir: t.TempDir(), seeds: map[uint64]uint64{}, isHot: func(page uint64) (hot, later bool) { return true, page%100 > 0 }}
		h.opts.CopyFreeBytes = func() int64 { return freeBytes }
		all := make([]uint64, pages)
		for i := range all {
			all[i] = uint64(i)
		}
		h.save(all)
		img := h.open(Options{})
		require.Len(t, img.Memories[0].Hot, hot)
		img.Close()
	}
}
