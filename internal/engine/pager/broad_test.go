package pager_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
)

// broadRoutePages is a request that touches about a third of the heap.
const broadRoutePages = 6000

// bootObjects boots a heap that compresses, as an interpreter's does.
func bootObjects(t *testing.T) *subject {
	s := bootHeap(t)
	s.do("thin", 0, heapPages)
	return s
}

// wakeAndRead goes through a cycle, and returns the size of the working set that it woke with.
func (s *subject) wakeAndRead(pages int) (workingSetMegabytes int) {
	s.cycleOffTheClock()
	s.do("read", 1, pages)
	return int(s.Pager.Stats().WorkingSetBytes / megabyte)
}

// wakeAndWrite is a broad request, which also writes to half of its pages.
func (s *subject) wakeAndWrite() (workingSetMegabytes int) {
	workingSetMegabytes = s.wakeAndRead(broadRoutePages)
	s.do("write", 1, broadRoutePages/2)
	return workingSetMegabytes
}

// swamp is a broad request that ends up with the whole heap loaded.
func (s *subject) swamp() (workingSetMegabytes int) {
	workingSetMegabytes = s.wakeAndWrite()
	s.do("scan", 0, heapPages)
	return workingSetMegabytes
}

func TestABroadRequestIsLearnedInOneWakeAndThenTrimmed(t *testing.T) {
	t.Parallel()
	s := bootObjects(t)
	s.swamp()
	require.GreaterOrEqual(t, s.wakeAndWrite(), heapMegabytes)
	for range 10 {
		s.wakeAndWrite()
		require.Less(t, s.Pager.Stats().Faults, int64(broadRoutePages/12))
	}
	ahead, _ := s.Pager.HotPages()
	require.Less(t, ahead, heapPages*13/16)
	require.GreaterOrEqual(t, s.Pager.Stats().WorkingSetBytes, int64(heapMegabytes*megabyte), "the rest comes behind, for a collection")
	s.do("scan", 0, heapPages)
}

func TestAWrongGuessLastsOneWake(t *testing.T) {
	t.Parallel()
	s := bootObjects(t)
	s.swamp()
	require.GreaterOrEqual(t, s.wakeAndRead(20), heapMegabytes)
	require.Less(t, s.wakeAndRead(20), heapMegabytes/4)
	s.do("scan", 0, heapPages)
}

func TestALaterWakeMustBeSwampedTwice(t *testing.T) {
	t.Parallel()
	s := bootObjects(t)
	s.wakeAndRead(20)
	s.swamp()
	require.Less(t, s.swamp(), heapMegabytes/4)
	require.GreaterOrEqual(t, s.wakeAndRead(20), heapMegabytes)
}

func TestAHeapThatIsOnlyReadIsNotGuessed(t *testing.T) {
	t.Parallel()
	s := bootObjects(t)
	s.wakeAndRead(broadRoutePages)
	s.do("scan", 0, heapPages)
	require.Less(t, s.wakeAndRead(20), heapMegabytes/4)
}

func TestAHeapOfDataIsNotGuessed(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.do("crew", 0, 1)
	require.Less(t, s.swamp(), heapMegabytes/2)
	require.Less(t, s.wakeAndRead(20), heapMegabytes/2)
}

func TestWorkersAreLoadedInBulkAtTheirFirstWake(t *testing.T) {
	t.Parallel()
	s := bootObjects(t)
	s.do("crew", 0, 2)
	require.InDelta(t, 2*heapMegabytes, s.wakeAndRead(broadRoutePages), heapMegabytes/4, "both workers, but not their parent")
	for seed := range 10 { // whichever worker takes these
		s.do("read", seed, broadRoutePages)
	}
	require.Less(t, s.Pager.Stats().Faults, int64(100))
	require.Less(t, s.wakeAndRead(20), heapMegabytes/2, "nothing was written, so the guess is dropped")
}

func TestAWakeWaitsForOneWorkerOnly(t *testing.T) {
	t.Parallel()
	s := bootObjects(t)
	s.do("crew", 0, 3)
	s.Sleep()
	restored, err := s.Restore(stubtest.Start(t, stub.Options{}), s.RestoreOptions())
	require.NoError(t, err)
	require.Equal(t, 2, s.Pager.Reserves())
	restored.Resume()
	s.Cycle() // most likely while they load
	for range 10 {
		s.do("scan", 0, heapPages)
	}
}
