package pager

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
)

// heapOfObjects returns pages of small objects that point to each other, as a process has them at that address.
func heapOfObjects(pages int, address uint64) (heap []byte) {
	draws := rand.New(rand.NewPCG(1, 2))
	for len(heap) < pages*pageSize {
		heap = binary.LittleEndian.AppendUint64(heap, address+8*draws.Uint64N(1<<20)+8)
		heap = binary.LittleEndian.AppendUint64(heap, draws.Uint64N(1000))
	}
	return heap
}

// precedentOf lists those pages of the heap for a tree's last process.
func precedentOf(heap []byte, processes int, pages ...uint64) *Precedent {
	m, prior := &image.Memory{}, policy.Prior{}
	m.Add(0, 1, uint32(len(heap)/pageSize))
	for _, page := range pages {
		prior.Add(m, page, page+1, policy.Requested)
	}
	pr := &Precedent{processes, false, map[uint64]recollection{}}
	for _, h := range prior.WorkingSet(m, nil) {
		pr.add(processes-1, h, heap[h.Page*pageSize:][:pageSize])
	}
	return pr
}

func recalledIn(s *search, heap []byte) []uint64 {
	for page := range len(heap) / pageSize {
		s.note(uint64(page), heap[page*pageSize:][:pageSize])
	}
	return slices.Sorted(maps.Keys(s.recalled(false)))
}

func TestAPrecedentFindsObjectsThatHaveMovedAndPointElsewhere(t *testing.T) {
	pr := precedentOf(heapOfObjects(64, 0x7f12_3456_7000), 1, 5, 40)
	moved := heapOfObjects(64, 0x55aa_0000_1230)[pageSize+pageSize/2:]
	require.Equal(t, []uint64{3, 4, 38, 39}, recalledIn(pr.searchIn(0, 1), moved))
}

func TestALandmarkOnManyPagesRecallsNone(t *testing.T) {
	page := heapOfObjects(1, 0x7f12_3456_7000)
	pr := precedentOf(page, 1, 0)
	require.Len(t, recalledIn(pr.searchIn(0, 1), slices.Repeat(page, mostSightings)), mostSightings)
	require.Empty(t, recalledIn(pr.searchIn(0, 1), slices.Repeat(page, mostSightings+1)))
}

func TestAWorkersLandmarksAreNotItsServersUnlessTheTreeHasChanged(t *testing.T) {
	heap := heapOfObjects(8, 0x7f12_3456_7000)
	pr := precedentOf(heap, 2, 3)
	require.Empty(t, recalledIn(pr.searchIn(0, 2), heap))
	require.Equal(t, []uint64{3}, recalledIn(pr.searchIn(1, 2), heap))
	require.Equal(t, []uint64{3}, recalledIn(pr.searchIn(2, 3), heap))
}

func TestARecalledPageIsForgottenOnlyOverBootsThatHadRequests(t *testing.T) {
	heap, m := heapOfObjects(1, 0x7f12_3456_7000), &image.Memory{}
	m.Add(0, 1, 1)
	for name, c := range map[string]struct{ wasWoken, hadRequests, stays bool }{
		"no visitor": {stays: true}, "a wake": {wasWoken: true}, "requests before the sleep": {hadRequests: true},
	} {
		pr, hot := precedentOf(heap, 1, 0), []image.HotPage{}
		for boot := range 6 {
			pr.wasWoken = c.wasWoken
			s := pr.searchIn(0, 1)
			s.note(0, heap)
			hot = policy.Prior{}.WorkingSet(m, s.recalled(c.hadRequests))
			require.True(t, boot > 2 || len(hot) == 1, name)
			pr = precedentOf(heap, 1)
			for _, h := range hot {
				pr.add(0, h, heap)
			}
		}
		require.Equal(t, c.stays, len(hot) == 1, name)
	}
}

func BenchmarkSearch(b *testing.B) {
	const pages = 32768
	heap := heapOfObjects(2*pages, 0x7f12_3456_7000)
	var listed []uint64
	for page := range uint64(pages / 2) {
		listed = append(listed, page)
	}
	s := precedentOf(heap, 1, listed...).searchIn(0, 1)
	b.SetBytes(pages * pageSize)
	for b.Loop() {
		for page := pages; page < 2*pages; page++ {
			s.note(uint64(page), heap[page*pageSize:][:pageSize])
		}
	}
}
