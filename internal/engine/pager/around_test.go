package pager_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewRouteIsReadInNeighbourhoodsAndLearnedByThePage(t *testing.T) {
	t.Parallel()
	const linked, touched = 1024, 520 // 300 draws find about 260 pairs of pages
	s := bootHeap(t)
	s.do("link", 0, linked)
	s.cycleOffTheClock()
	s.do("chase", 1, linked)
	stats := s.Pager.Stats()
	require.Less(t, stats.Faults, int64(touched/4))
	require.Less(t, stats.Faults+stats.HeldFaults, int64(touched*3/4), "a page brings along what it points to")
	require.Greater(t, s.Pager.PendingPages(), heapPages-touched*3/2, "the neighbours stay out of the process")

	s.cycleOffTheClock()
	ahead, _ := s.Pager.HotPages()
	require.Less(t, ahead, touched*3/2)
	s.do("chase", 1, linked)
	stats = s.Pager.Stats()
	require.Less(t, stats.Faults+stats.HeldFaults, int64(touched/10))
	s.do("scan", 0, heapPages)
}
