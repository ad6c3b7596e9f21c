package image

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

func TestALoadReadsTheHotFilesWhileItsProcessIsStillBeingMade(t *testing.T) {
	const pages = 3000
	h := newHeapWith(t, pages, func(uint64) (hot, later bool) { return true, false })
	h.change(pages)
	img := h.open(Options{})
	defer img.Close()
	var wants []Want
	for _, e := range img.Memories[0].Extents {
		wants = append(wants, Want{Extent: e})
	}
	_, hotBytes := files(t, h.dir, hotSuffix)
	all := img.BytesRead() + int64(img.placement.hotFiles[len(img.placement.hotFiles)-1].Bytes)
	made := sync.OnceFunc(func() {
		assert.Eventually(t, func() bool { return img.BytesRead() >= all }, time.Minute, time.Millisecond)
	})
	require.NoError(t, img.Load(t.Context(), pace.WorkingSet, wants, func(int, uint64, []byte) error { made(); return nil }))
	require.Less(t, int(img.BytesRead()), hotBytes*11/10)
	require.NoError(t, h.load(img))
}

func TestALoadFetchesADamagedBlockOfAHotFile(t *testing.T) {
	h, standby := newHeapWith(t, 300, func(uint64) (hot, later bool) { return true, false }), t.TempDir()
	h.change(200)
	h.copyTo(standby)
	img := h.open(Options{})
	defer img.Close()
	extents := img.Memories[0].Extents
	unlayered := slices.IndexFunc(extents, func(e Extent) bool {
		_, inLayer := img.placement.locate(e.ID)
		return !inLayer
	})
	at := img.hot.placesOf([]BlockID{extents[unlayered].ID})[0]
	flipBit(t, img.hot.files[at.File].Name(), at.end()-1)
	require.ErrorIs(t, h.load(img), ErrUnusable)

	img.opts.FetchBlock = func(ctx context.Context, ref Ref, id BlockID) ([]byte, error) {
		return ReadBlock(ctx, standby, ref, id)
	}
	require.NoError(t, h.load(img))
	require.True(t, img.hot.damaged.Load(), "the next save would keep the file")
}
