package pager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadsThatOverlapReadEachPageOnce(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.cycleOffTheClock()
	for range 4 {
		s.Pager.StreamRest()
	}
	require.Eventually(t, func() bool { return s.Pager.PendingPages() == 0 }, time.Minute, time.Millisecond)
	s.do("scan", 0, heapPages)
	require.Less(t, s.Pager.Stats().BytesRead, int64(3*heapMegabytes*megabyte), "only the portions under way may be read again")
}
