package image

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

func TestPiecesThatPackWellShareAReadWhichOutlastsTheFirstsRelease(t *testing.T) {
	t.Parallel()
	h := newHeap(t, 3*5*MaxReadPages)
	h.isHot = func(page uint64) (hot, later bool) { return h.seeds[page]%3 == 2, false } // a quarter of each is data
	h.change(0)
	img := h.open(Options{})
	defer img.Close()
	count := img.FitOneRead([]int{0, 1, 2, 3, 4})
	require.Equal(t, 3, count)

	pieces, err := img.ReadHotTogether(t.Context(), pace.WorkingSet, []int{0, 1, 2})
	require.NoError(t, err)
	var got []byte
	for _, piece := range pieces {
		pages, err := piece.Unpack(t.Context())
		require.NoError(t, err)
		got = append(got, pages.Bytes...)
		pages.Release()
		piece.Release()
		next := borrowBuffer(maxPieceBytes)
		clear(next.bytes)
		next.release()
	}
	require.False(t, img.hot.damaged.Load(), "a piece's bytes were lent out again")
	require.Len(t, got, count*MaxReadPages*PageSize)
	for i, page := range img.Memories[0].Hot[:count*MaxReadPages] {
		require.True(t, bytes.Equal(pageOf(h.seeds[page.Page]), got[i*PageSize:][:PageSize]))
	}
}
