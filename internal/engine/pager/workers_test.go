package pager_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
)

// broadRoutePages is a request that touches about six tenths of the heap, which is too much for a survey to list.
const broadRoutePages = heapPages

// bootWorkers returns a server whose workers have been surveyed in a broad request.
func bootWorkers(t *testing.T, workers int) *subject {
	s := bootHeap(t)
	s.do("crew", 0, workers)
	s.Usage.Forget()
	s.do("read", 1, broadRoutePages)
	require.NoError(t, s.Survey(t.Context()))
	return s
}

func TestAFirstWakeHasAllOfWorkersWhoseRequestsAreBroad(t *testing.T) {
	t.Parallel()
	s := bootWorkers(t, 2)
	s.cycleOffTheClock()
	require.InDelta(t, 2*heapMegabytes, s.Pager.Stats().WorkingSetBytes/megabyte, heapMegabytes/4, "both workers, but not their parent")
	for seed := range 10 { // whichever worker takes these
		s.do("read", seed, broadRoutePages)
	}
	require.Less(t, s.Pager.Stats().Faults, int64(100))
}

func TestAWrongGuessIsDroppedWithinAFewWakes(t *testing.T) {
	t.Parallel()
	s := bootWorkers(t, 1)
	for range 4 {
		s.cycleOffTheClock()
		s.do("read", 1, 20)
	}
	require.Less(t, s.Pager.Stats().WorkingSetBytes, int64(heapMegabytes*megabyte/8))
	s.do("scan", 0, heapPages)
}

func TestAWakeWaitsForOneWorkerOnly(t *testing.T) {
	t.Parallel()
	s := bootWorkers(t, 3)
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
