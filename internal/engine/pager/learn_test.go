package pager_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
	"tidewell/internal/wait"
)

func TestALaterRequestIsLearnedWithoutHoldingUpTheWake(t *testing.T) {
	t.Parallel()
	const routePages, subjects = 300, 4 // a save draws the pages that it puts on trial, so one subject's faults vary
	faults := 0
	for range subjects {
		s := bootHeap(t)
		s.cycleOffTheClock()
		s.do("read", 1, routePages)
		s.Pager.EndBurst()
		s.do("read", 2, routePages)

		s.cycleOffTheClock()
		ahead, _ := s.Pager.HotPages()
		require.Less(t, ahead, routePages*3/2)
		s.do("read", 2, routePages)
		faults += s.allFaults()
		s.Kill()
	}
	require.Less(t, faults, subjects*routePages/10)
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

func TestWhatLaterRequestsUsedIsReadOnlyOnceOneComes(t *testing.T) {
	t.Parallel()
	const routePages = 600
	s := bootHeap(t)
	s.cycleOffTheClock()
	s.Pager.EndBurst()
	s.do("read", 2, routePages)

	s.Cycle()
	require.Greater(t, s.Pager.PendingPages(), heapPages-routePages/2)
	s.do("read", 2, routePages/10)
	require.Eventually(t, func() bool { return s.Pager.PendingPages() < heapPages-routePages/2 }, time.Minute, time.Millisecond)
}

func TestAPageLoadHasWhatLaterRequestsUsedReadBeforeItFaults(t *testing.T) {
	t.Parallel()
	const routePages = 600
	s := bootHeap(t)
	s.cycleOffTheClock()
	s.Pager.EndBurst()
	s.do("read", 2, routePages)
	s.Sleep()

	// A request counts for only some seconds, which a wake may outlast on a busy machine.
	node := pace.New(pace.Options{})
	visit, leave := context.WithCancel(t.Context())
	var visitors sync.WaitGroup
	defer visitors.Wait()
	defer leave()
	visitors.Go(func() {
		for ok := true; ok; ok = wait.For(visit, 300*time.Millisecond) {
			if done, err := node.AdmitRequest(visit, "visited"); err == nil {
				defer done()
			}
		}
	})
	require.Eventually(t, func() bool { return node.Waiting("visited") > 1 }, time.Minute, time.Millisecond)
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.Image = image.Options{Pace: node, Stack: "visited"} }))
	require.Eventually(t, func() bool { return s.Pager.PendingPages() < heapPages-routePages/2 }, time.Minute, time.Millisecond)
}
