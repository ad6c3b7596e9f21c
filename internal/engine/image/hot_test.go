package image

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func firstHalfIsHot(page uint64) (hot, later bool) { return page < 1000, page%7 == 0 }

func everyNth(n, below uint64) (pages []uint64) {
	for page := uint64(0); page < below; page += n {
		if page%65 != 64 {
			pages = append(pages, page)
		}
	}
	return pages
}

// addedBytes returns the size of the files that do adds to dir.
func addedBytes(t *testing.T, dir string, do func()) (added int) {
	before, size := files(t, dir, "")
	do()
	after, total := files(t, dir, "")
	require.Subset(t, after, before)
	return total - size
}

func TestASaveAndItsCopyWriteOnlyWhatChanged(t *testing.T) {
	h, standby := newHeapWith(t, 2000, firstHalfIsHot), t.TempDir()
	h.copyTo(standby)
	busy := everyNth(5, 1000)
	for cycle := range 12 {
		written := addedBytes(t, h.dir, func() { h.save(busy) })
		sent := 0
		copied := addedBytes(t, standby, func() { sent = h.copyTo(standby) })
		if cycle > 3 { // the busy pages have left the base
			require.Less(t, max(written, copied, sent), len(busy)*PageSize*3/4, "they are written once, and packed")
		}
		h.tidyUp(h.dir)
		h.tidyUp(standby)
	}
	require.NoError(t, h.read(h.dir, Options{}))
	require.NoError(t, h.read(standby, Options{}))
}

func TestEveryPageSurvivesAWanderingWorkingSet(t *testing.T) {
	tiers := map[uint64]int{}
	isHot := func(page uint64) (hot, later bool) { return tiers[page] > 0, tiers[page] > 1 }
	h, standby := newHeapWith(t, 1000, isHot), t.TempDir()
	for range 30 {
		for range rand.N(2 << rand.N(10)) {
			tiers[rand.Uint64N(1000)] = rand.N(3)
		}
		if rand.N(10) == 0 {
			clear(tiers)
		}
		h.change(rand.N(2 << rand.N(9)))
		h.tidyUp(h.dir)
		require.NoError(t, h.read(h.dir, Options{}))
		img := h.open(Options{})
		live := 0
		for _, at := range img.placement.hotPlaces {
			live += int(at.Size)
		}
		img.Close()
		_, size := files(t, h.dir, hotSuffix)
		require.LessOrEqual(t, size, live*3/2+2*PageSize)
		if rand.N(4) > 0 {
			h.copyAs(rand.N(PacksAll+1), standby)
			h.tidyUp(standby)
			require.NoError(t, h.read(standby, Options{}))
		}
		if rand.N(4) == 0 && Has(standby, h.ref) { // the stack moves
			h.dir, standby = standby, h.dir
		}
	}
}

func TestADamagedRecordIsFetchedAndNotKept(t *testing.T) {
	h, standby := newHeapWith(t, 2000, firstHalfIsHot), t.TempDir()
	h.save(everyNth(1, 1000))
	h.tidyUp(h.dir)
	h.copyTo(standby)
	hot, _ := files(t, h.dir, hotSuffix)
	flipBit(t, hot[0], 5000)
	require.ErrorIs(t, h.read(h.dir, Options{}), ErrUnusable, "no layer has the page")

	h.opts.FetchBlock = func(ctx context.Context, ref Ref, id BlockID) ([]byte, error) {
		return ReadBlock(ctx, standby, ref, id)
	}
	require.NoError(t, h.read(h.dir, h.opts))
	base := h.open(h.opts)
	defer base.Close()
	pages, err := unpackHot(t.Context(), base, 0)
	require.NoError(t, err)
	pages.Release()
	w, err := NewWriter(t.Context(), h.dir, base, Options{})
	require.NoError(t, err)
	defer w.Close()
	h.ref, err = w.Commit(base.Content)
	require.NoError(t, err)
	require.NoError(t, h.read(h.dir, Options{}))
}

func TestForksKeepTheirOwnCopiesOfSharedBlocksInTheBase(t *testing.T) {
	h := newHeapWith(t, 1000, firstHalfIsHot)
	for cycle := range 3 {
		base := h.open(Options{})
		w, err := NewWriter(t.Context(), h.dir, base, Options{})
		require.NoError(t, err)
		added := addedBytes(t, h.dir, func() {
			h.ref, err = w.Commit(Content{Memories: slices.Repeat(base.Memories[:1], 3)})
		})
		require.NoError(t, err)
		w.Close()
		base.Close()
		require.True(t, cycle == 0 || added < 50*PageSize, added)
	}
}

// testdata/s2 was written before hot files held records: 40 pages, each seeded with its number, of which the even ones are hot.
func TestAnImageWithAHotFileOfS2IsReadSavedAndCopied(t *testing.T) {
	h := &heap{t: t, dir: t.TempDir(), seeds: map[uint64]uint64{}, isHot: func(page uint64) (hot, later bool) { return page%2 == 0, false }}
	require.NoError(t, os.CopyFS(h.dir, os.DirFS("testdata/s2")))
	for page := range uint64(40) {
		h.seeds[page] = page
	}
	old := openNewest(h.dir, Options{})
	require.NotNil(t, old)
	h.ref = old.ref
	pages, err := unpackHot(t.Context(), old, 0)
	require.NoError(t, err)
	require.Less(t, old.BytesRead(), int64(len(pages.Bytes)), "the hot file is of use")
	pages.Release()
	old.Close()
	standby := t.TempDir()
	require.NoError(t, os.CopyFS(standby, os.DirFS("testdata/s2")))
	for range 2 {
		for _, dir := range []string{h.dir, standby, t.TempDir()} {
			h.copyTo(dir)
			h.tidyUp(dir)
			require.NoError(t, h.read(dir, Options{}))
		}
		h.change(10)
	}
}
