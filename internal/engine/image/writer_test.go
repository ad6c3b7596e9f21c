package image

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

// samePage is a Source that has one content for every block.
type samePage []byte

func (samePage) Has(BlockID) bool { return true }

func (p samePage) Read(ids []BlockID, use func(page []byte)) error {
	for range ids {
		use(p)
	}
	return nil
}

func TestPageDroppedDuringASaveDoesNotReplaceItsEquals(t *testing.T) {
	commit := func(secondRead []byte) error {
		w, err := NewWriter(t.Context(), t.TempDir(), nil, Options{})
		require.NoError(t, err)
		defer w.Close()
		w.StoreEqualPagesOnce()
		forks := make([]Memory, 2)
		for i := range forks {
			id, err := w.Append(pageOf(1))
			require.NoError(t, err)
			forks[i].Add(0, id, 1)
			forks[i].Hot = []HotPage{{ID: id}}
		}
		w.TakeFrom(samePage(secondRead))
		_, err = w.Commit(Content{Memories: forks})
		return err
	}
	require.NoError(t, commit(pageOf(1)))
	require.ErrorContains(t, commit(make([]byte, PageSize)), "changed while it was being saved")
}

func TestOnlyAPageThatWasGivenOutAndIsTheSameIsUnchanged(t *testing.T) {
	h := newHeap(t, 300)
	base := h.open(Options{})
	defer base.Close()
	w, err := NewWriter(t.Context(), h.dir, base, Options{})
	require.NoError(t, err)
	defer w.Close()
	hot, err := unpackHot(t.Context(), base, 0)
	require.NoError(t, err)
	hot.Release()
	read, err := base.Read(t.Context(), pace.Fault, []BlockID{blockOf(base, 1), blockOf(base, 2)})
	require.NoError(t, err)
	read.Release()
	for number := range uint64(4) {
		page := pageOf(h.seeds[number])
		require.Equal(t, number < 3, w.Unchanged(blockOf(base, number), page), number)
		page[rand.N(PageSize)]++
		require.False(t, w.Unchanged(blockOf(base, number), page))
	}
}

func blockOf(img *Image, page uint64) BlockID {
	e, _ := img.Memories[0].At(page)
	return e.ID
}

// The kernel may drop a lazily freed page of a frozen process, whose fork has the same block.
func TestAnOldBlockKeepsItsContentThoughItsPageIsDroppedDuringASave(t *testing.T) {
	h := newHeap(t, 3)
	base := h.open(Options{})
	defer base.Close()
	id := blockOf(base, 1)
	given, err := base.Read(t.Context(), pace.Fault, []BlockID{id})
	require.NoError(t, err)
	given.Release()

	w, err := NewWriter(t.Context(), h.dir, base, Options{})
	require.NoError(t, err)
	defer w.Close()
	m := Memory{Hot: []HotPage{{ID: id}}}
	m.Add(0, id, 1)
	w.TakeFrom(samePage(make([]byte, PageSize)))
	h.ref, err = w.Commit(Content{Memories: []Memory{m}})
	require.NoError(t, err)

	next := h.open(Options{})
	defer next.Close()
	hot, err := unpackHot(t.Context(), next, 0)
	require.NoError(t, err)
	defer hot.Release()
	require.True(t, bytes.Equal(pageOf(h.seeds[1]), hot.Bytes))
}
