package image

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/urgent"
	"tidewell/internal/pace"
)

func TestAReadThatMayEndEarlyChecksEveryPage(t *testing.T) {
	const together = 3
	h, standby := newHeap(t, 300), t.TempDir()
	h.copyTo(standby)
	layers, _ := files(t, h.dir, layerSuffix)
	for block := 7; block < 100; block += 10 {
		flipBit(t, layers[0], block*blockBytes+99)
	}
	ctx := new(urgent.Spinner).In(t.Context())
	refusals := func(opts Options) (refused int) {
		img := h.open(opts)
		defer img.Close()
		for _, e := range img.Memories[0].Extents {
			for ; e.Count >= together; e = e.Clip(e.Page+1, e.End()) {
				pages, err := img.Read(ctx, pace.Fault, []BlockID{e.ID, e.ID + 1, e.ID + 2})
				if err != nil {
					require.ErrorIs(t, err, ErrUnusable)
					refused++
				}
				for i := range pages.Count() {
					require.True(t, bytes.Equal(pageOf(h.seeds[e.Page+uint64(i)]), pages.Page(i)))
				}
				pages.Release()
			}
		}
		return refused
	}
	require.Positive(t, refusals(Options{}))
	require.Zero(t, refusals(Options{FetchBlock: func(_ context.Context, ref Ref, id BlockID) ([]byte, error) {
		return ReadBlock(t.Context(), standby, ref, id)
	}}))
}
