package pager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFaultsOnPagesThatPackBringThoseAndLeaveTheData(t *testing.T) {
	t.Parallel()
	const skeleton = heapPages / 3
	s := bootHeap(t)
	s.do("thin", 0, skeleton)
	s.cycleOffTheClock()
	s.do("read", 0, 60)
	require.Greater(t, s.Pager.PendingPages(), heapPages*7/8)

	s.do("read", 1, 200)
	require.Eventually(t, func() bool { return s.Pager.PendingPages() <= heapPages-skeleton }, time.Minute, time.Millisecond)
	require.Greater(t, s.Pager.PendingPages(), heapPages/3)
	s.do("scan", 0, heapPages)
}
