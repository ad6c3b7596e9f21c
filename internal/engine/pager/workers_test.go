package pager_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/proc"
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

func TestWorkersWhoseWorkingSetsTogetherAreMostOfThemAreLoadedWhole(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "heap"), "8")
	s.do("crew", 0, 4)
	s.Usage.Forget()
	s.do("read", 1, 700)
	require.NoError(t, s.Survey(t.Context()))
	s.Sleep()
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.WholeWithin = time.Nanosecond }))
	require.True(t, s.Pager.IsWhole())
}

func TestABroadGuessLeavesOutDataThatTheRequestsUsedLittleOf(t *testing.T) {
	t.Parallel()
	const objectPages = 3 * heapPages / 4
	s := boot(t, compile(t, "heap"), strconv.Itoa(3*heapMegabytes))
	s.do("thin", 0, objectPages)
	s.Usage.Forget()
	s.do("scan", 0, objectPages)
	require.NoError(t, s.Survey(t.Context()))
	s.cycleOffTheClock()
	require.InEpsilon(t, objectPages*image.PageSize, s.Pager.Stats().WorkingSetBytes, 0.1)
	s.do("scan", 0, objectPages)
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

func TestWorkersWhoseCopiesMayNotFitAreLeftToTheirFaults(t *testing.T) {
	t.Parallel()
	s := bootWorkers(t, 3)
	s.Sleep()
	opts := s.RestoreOptions()
	opts.MemoryBytes = 3 * heapMegabytes * megabyte
	restored, err := s.Restore(stubtest.Start(t, stub.Options{}), opts)
	require.NoError(t, err)
	restored.Resume()
	frozen, residentMegabytes := s.Freeze(), 0
	for _, pid := range frozen.PIDs() {
		status, err := proc.Status(pid)
		require.NoError(t, err)
		residentMegabytes += proc.Numbers(strings.Fields(status.Text("RssAnon")))[0] >> 10
	}
	frozen.Thaw()
	require.InDelta(t, heapMegabytes, residentMegabytes, heapMegabytes/4)
	s.Cycle()
	for range 10 {
		s.do("scan", 0, heapPages)
	}
}

func TestTheTimersOfLargeWorkersRunBeforeTheFirstRequest(t *testing.T) {
	t.Parallel()
	s := boot(t, "/usr/bin/python3", "-uc", `
import os, random, socket, threading, time
heap, value, workers = bytearray(b"x") * (96 << 20), b"stale", []
def refresh():
    global value
    sum(number for number in range(400000))
    value = b"fresh"
for _ in range(2):
    near, far = socket.socketpair()
    workers.append(near)
    if os.fork() == 0:
        threading.Timer(3600, refresh).start()
        while request := far.recv(1):
            for _ in range(20000 * (request == b"b")): heap[random.randrange(len(heap))]
            far.send(value)
print("ready")
while request := input().encode():
    print(*[worker.send(request) and worker.recv(5).decode() for worker in workers])`)
	s.Ask("v")
	s.Usage.Forget()
	s.Ask("b")
	require.NoError(t, s.Survey(t.Context()))
	s.Sleep()
	opts := s.RestoreOptions()
	opts.Overslept, opts.CatchUpLimit = 2*time.Hour, time.Hour
	s.WakeWith(opts).AwaitCatchUp(t.Context())
	require.Equal(t, "fresh fresh", s.Ask("v"))
}
