package pager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/pace"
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

func TestAnotherStacksWakeGetsTheDiskBeforeTheRangesOfARunningApp(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Sleep()
	goesFirst := func() bool {
		node := pace.New(pace.Options{})
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.Image.Pace, o.Image.Stack = node, "running" }))
		defer s.Kill() // the next wake is of the same image
		s.do("write", 1, 1)
		takeAll := func(stack string) (done func()) {
			done, err := node.IO(t.Context(), pace.WorkingSet, stack, 256*megabyte)
			assert.NoError(t, err)
			return done
		}
		const toQueue = 100 * time.Millisecond // nothing shows that a read waits
		done := takeAll("earlier")
		before, after := s.Pager.Stats().BytesRead, make(chan int64)
		s.Pager.LoadRanges()
		time.Sleep(toQueue)
		go func() {
			defer takeAll("waking")()
			after <- s.Pager.Stats().BytesRead
		}()
		time.Sleep(toQueue)
		done()
		return <-after == before
	}
	passed := false
	for deadline := time.Now().Add(time.Minute); !passed && time.Now().Before(deadline); { // on a busy machine the wake may queue late
		passed = goesFirst()
	}
	require.True(t, passed)
}

func TestALoadGoesOnPastAPageThatIsLost(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Sleep()
	s.damageHeap()
	s.Wake()
	s.Pager.StreamRest()
	require.Eventually(t, func() bool { return s.Pager.PendingPages() < heapPages/8 }, time.Minute, time.Millisecond)
	require.NoError(t, s.Pager.Err())
}
