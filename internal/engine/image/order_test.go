package image

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// together returns the share of the pages that lie near most of their neighbours.
func (h *heap) together() float64 {
	img := h.open(Options{})
	defer img.Close()
	windows := map[uint64][]position{}
	for page := range h.seeds {
		e, _ := img.Memories[0].At(page)
		if at, ok := img.placement.locate(e.ID); ok {
			windows[page/WindowPages] = append(windows[page/WindowPages], at)
		}
	}
	near := 0
	for _, positions := range windows {
		slices.Sort(positions)
		most := 0
		for i, at := range positions {
			end, _ := slices.BinarySearch(positions, at+WindowPages)
			most = max(most, end-i)
		}
		near += most
	}
	return float64(near) / float64(len(h.seeds))
}

func TestNeighboursStayTogetherThroughManySaves(t *testing.T) {
	h := newHeap(t, 4000)
	for range 50 {
		h.change(120)
		h.tidyUp(h.dir)
	}
	require.Greater(t, h.together(), 0.8)
	require.NoError(t, h.read(h.dir, Options{}))
}

func TestCompactionKeepsTheHeadsOfChunksTogether(t *testing.T) {
	const chunks = 40
	dir := t.TempDir()
	w, err := NewWriter(t.Context(), dir, nil, Options{})
	require.NoError(t, err)
	defer w.Close()
	var first BlockID
	for i := range chunks * WindowPages {
		id, err := w.Append(pageOf(uint64(i)))
		require.NoError(t, err)
		first = id - BlockID(i)
	}
	var m Memory
	for i := range chunks { // half of each chunk is dead
		m.Add(uint64(i*WindowPages), first+BlockID(i), 1)
		m.Add(uint64(i*WindowPages+1), first+BlockID(chunks+i*(WindowPages-1)), WindowPages/2)
	}
	ref, err := w.Commit(Content{Memories: []Memory{m, m}})
	require.NoError(t, err)
	w.Close()
	require.NoError(t, Compact(t.Context(), dir, ref, Options{}))
	img, err := Open(dir, ref, Options{})
	require.NoError(t, err)
	defer img.Close()
	require.EqualValues(t, chunks*(1+WindowPages/2), img.placement.layers[0].Slots, "a fork's blocks stay shared")
	require.Equal(t, run{ID: first, Count: chunks}, img.placement.runs[0].clip(span{first, first + chunks}))
}
