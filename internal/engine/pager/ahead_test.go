package pager_test

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

func (s *subject) allFaults() int {
	stats := s.Pager.Stats()
	return int(stats.Faults + stats.HeldFaults)
}

func TestANewRouteIsReadInRangesAndLeavesTheRestAlone(t *testing.T) {
	t.Parallel()
	const linked, touched = 1024, 520 // 300 draws find about 260 pairs of pages
	s := bootHeap(t)
	s.do("link", 0, linked)
	s.cycleOffTheClock()
	s.do("chase", 1, linked)
	require.Less(t, s.Pager.Stats().Faults, int64(touched/3))
	require.Greater(t, s.Pager.PendingPages(), heapPages/2)

	for range 8 {
		s.cycleOffTheClock()
		s.do("chase", 1, linked)
	}
	require.Less(t, s.allFaults(), touched/5)
	ahead, _ := s.Pager.HotPages()
	require.Less(t, ahead, touched*3/2, "what came along on a guess is not kept")
	s.do("scan", 0, heapPages)
}

func TestGoingThroughTheHeapTakesFewReads(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"scan", "read"} { // in order, and at random
		s := bootHeap(t)
		s.cycleOffTheClock()
		s.do(verb, 0, heapPages)
		require.Less(t, s.Pager.Stats().BytesRead, int64(2*heapMegabytes*megabyte), verb)
		require.Eventually(t, func() bool { return s.Pager.PendingPages() < heapPages/8 }, time.Minute, time.Millisecond, verb)
		require.Less(t, s.Pager.Stats().Faults, int64(heapPages/8), verb)
	}
}

func TestAWalkOverChunkHeadsReadsLittleElse(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.cycleOffTheClock()
	s.do("heads", 0, heapPages/64)
	require.Greater(t, s.Pager.PendingPages(), heapPages*7/8)
}

// readInBursts stands for requests that come now and then.
func (s *subject) readInBursts(first, count int) {
	for request := range count {
		s.do("read", first+request, 30)
		s.Pager.EndBurst()
	}
}

func TestFaultsSpreadOverRequestsLoadTheRestOnlyIfTheyGoOn(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.cycleOffTheClock()
	s.readInBursts(0, 24)
	require.Greater(t, s.Pager.PendingPages(), heapPages/2)
	s.Pager.Settle()
	s.readInBursts(100, 24)
	require.Eventually(t, func() bool { return s.Pager.PendingPages() == 0 }, time.Minute, time.Millisecond)
	s.do("scan", 0, heapPages)
}

func TestACrowdOfRequestsLoadsTheRestAtOnce(t *testing.T) {
	t.Parallel()
	s, scheduler := bootHeap(t), pace.New(pace.Options{FreeMemory: func() (free, total int64) { return 1 << 30, 1 << 30 }})
	s.Sleep()
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.Image = image.Options{Pace: scheduler, Stack: "crowded"} }))
	s.do("read", 0, 150)
	s.Pager.EndBurst()
	require.Greater(t, s.Pager.PendingPages(), heapPages/2)
	for scheduler.Demand("crowded").Waiting < 100 {
		_, _ = scheduler.AdmitRequest(t.Context(), "crowded") // a refusal is not counted
	}
	s.do("read", 1, 600)
	require.Eventually(t, func() bool { return s.Pager.PendingPages() < heapPages/16 }, time.Minute, time.Millisecond)
	s.do("scan", 0, heapPages)
}

func TestNothingIsReadAheadWhileMemoryIsShort(t *testing.T) {
	t.Parallel()
	const touched = 2000
	s := bootHeap(t)
	s.Sleep()
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
		o.Image.Pace = pace.New(pace.Options{FreeMemory: func() (free, total int64) { return 5, 100 }})
	}))
	s.do("read", 1, touched)
	require.Less(t, s.Pager.Stats().BytesRead, int64(2*touched*image.PageSize))
}

// Each attempt may wait seconds for a standby that does not answer.
func TestADamagedPageIsNotAskedForAgainWithEachOfItsNeighbours(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Sleep()
	s.damageHeap()
	var attempts atomic.Int64
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
		o.Image.FetchBlock = func(context.Context, image.Ref, image.BlockID) ([]byte, error) {
			attempts.Add(1)
			return nil, os.ErrDeadlineExceeded
		}
	}))
	s.Send(fmt.Sprint("scan 0 ", heapPages))
	<-s.Init.Done()
	require.ErrorIs(t, s.Pager.Err(), image.ErrUnusable)
	require.LessOrEqual(t, attempts.Load(), int64(3), "for a window, the stream, and its own fault")
}

func TestFaultsOnPagesThatPackBringThoseAndLeaveTheData(t *testing.T) {
	t.Parallel()
	const skeleton = heapPages / 4
	s := bootHeap(t)
	s.do("thin", 0, skeleton)
	s.cycleOffTheClock()
	for i := range 128 { // in a quarter of each MB, so windows alone would bring half at most
		s.do("scan", i%16*256+i/16*8, 1)
	}
	require.Eventually(t, func() bool { return s.Pager.PendingPages() <= heapPages-skeleton*5/8 }, time.Minute, time.Millisecond)
	require.Greater(t, s.Pager.PendingPages(), heapPages*2/3)
	s.do("scan", 0, heapPages)
}

func TestALargeHeapsSkeletonIsSavedSideBySide(t *testing.T) {
	t.Parallel()
	const pages, every = image.LargePages * 9 / 8, 32
	s := boot(t, compile(t, "heap"), fmt.Sprint(pages*image.PageSize/megabyte))
	s.do("thin", every-1, pages/every)
	s.Cycle()
	require.Less(t, s.Pager.SkeletonRuns(), pages/every/20)
	s.do("scan", 0, pages)
}

func TestThreadsThatFaultOnOnePageShareItsReadAndAreNoScan(t *testing.T) {
	t.Parallel()
	const pages = 24
	s := boot(t, compile(t, "abreast"))
	s.Cycle()
	require.Equal(t, "0", s.Ask("200 1"), "this brings the threads' own pages")
	before := s.Pager.Stats().BytesRead
	require.Equal(t, "0", s.Ask(fmt.Sprint("100 ", pages)))
	read := s.Pager.Stats().BytesRead - before
	require.Greater(t, read, int64(pages*image.PageSize))
	require.Less(t, read, int64(4*pages*image.PageSize), "a read may take two sectors of a page each")
}
