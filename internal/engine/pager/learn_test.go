package pager_test

import (
	"testing"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"

	"github.com/stretchr/testify/require"
)

func TestALaterRequestIsLearnedWithoutHoldingUpTheWake(t *testing.T) {
	t.Parallel()
	const routePages = 300
	s := bootHeap(t)
	s.cycleOffTheClock()
	s.do("read", 1, routePages)
	s.Pager.EndBurst()
	s.do("read", 2, routePages)

	s.cycleOffTheClock()
	ahead, _ := s.Pager.HotPages()
	require.Less(t, ahead, routePages*3/2)
	s.do("read", 2, routePages)
	stats := s.Pager.Stats()
	require.Less(t, stats.Faults+stats.HeldFaults, int64(routePages/10))
}

func TestPagesThatEveryWakeWritesGoInUnprotected(t *testing.T) {
	t.Parallel()
	const pages = 200
	s := bootHeap(t)
	for range 4 {
		s.cycleOffTheClock()
		s.do("write", 1, pages)
	}
	_, unprotected := s.Pager.HotPages()
	require.Greater(t, unprotected, pages*9/10)
	for range 25 {
		s.cycleOffTheClock()
	}
	_, unprotected = s.Pager.HotPages()
	require.Less(t, unprotected, pages/10, "they are written no more")
	s.do("scan", 0, heapPages)
}

func TestFaultsSpreadOverRequestsLoadTheRestOnlyLater(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.cycleOffTheClock()
	for request := range 12 {
		s.do("read", request, 60)
		s.Pager.EndBurst()
	}
	require.Greater(t, s.Pager.PendingPages(), heapPages/2)
	s.Pager.StopHolding()
	require.Eventually(t, func() bool { return s.Pager.PendingPages() == 0 }, time.Minute, time.Millisecond)
	s.do("scan", 0, heapPages)
}

func TestACrowdOfRequestsLoadsTheRestAtOnce(t *testing.T) {
	t.Parallel()
	s, scheduler := bootHeap(t), pace.New(pace.Options{FreeMemory: func() (free, total int64) { return 1 << 30, 1 << 30 }})
	s.cyclePaced(image.Options{Pace: scheduler, Stack: "crowded"})
	request := 0
	readOneBurst := func() {
		request++
		s.do("read", request, 30)
		s.Pager.EndBurst()
	}
	for range 12 {
		readOneBurst()
	}
	require.Positive(t, s.Pager.PendingPages())
	for scheduler.Waiting("crowded") < 100 {
		_, _ = scheduler.AdmitRequest(t.Context(), "crowded") // a refusal is not counted
	}
	for range 8 {
		readOneBurst()
	}
	require.Eventually(t, func() bool { return s.Pager.PendingPages() == 0 }, time.Minute, time.Millisecond)
	s.do("scan", 0, heapPages)
}
