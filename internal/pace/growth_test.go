package pace

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const mb = 1 << 20

// smallNode has a gigabyte, and puts a stack to sleep half a second after its answer.
type smallNode struct {
	*Scheduler
	used   atomic.Int64
	ranOut atomic.Bool
}

func newSmallNode() *smallNode {
	n := &smallNode{}
	n.Scheduler = New(Options{FreeMemory: func() (int64, int64) { return 1024*mb - n.used.Load(), 1024 * mb }})
	return n
}

func (n *smallNode) serve(t *testing.T, stack string, megabytes int64) {
	for range megabytes {
		n.TakeMemory(t.Context(), Fault, stack, mb)
		if n.used.Add(mb) > 1024*mb {
			n.ranOut.Store(true)
		}
		time.Sleep(time.Millisecond)
	}
	assert.Equal(t, megabytes*mb, n.EndWake(stack))
	time.Sleep(500 * time.Millisecond)
	n.used.Add(-megabytes * mb)
}

func TestABurstOfWakesNeverTakesMoreMemoryThanThereIs(t *testing.T) {
	for _, expected := range []int64{8, 128, 256} {
		synctest.Test(t, func(t *testing.T) {
			n, began := newSmallNode(), time.Now()
			var wakes sync.WaitGroup
			var served atomic.Int32
			for i := range 12 {
				wakes.Go(func() {
					if err := n.AwaitMemory(t.Context(), strconv.Itoa(i), expected*mb); err != nil {
						assert.ErrorIs(t, err, ErrBusy)
						assert.Less(t, time.Since(began), 4*time.Second)
						return
					}
					n.serve(t, strconv.Itoa(i), 256)
					served.Add(1)
				})
			}
			wakes.Wait()
			require.False(t, n.ranOut.Load(), "with %d MB expected of each", expected)
			require.GreaterOrEqual(t, int(served.Load()), 6)
		})
	}
}

func TestWakesThatFitNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := newSmallNode(), time.Now()
		var wakes sync.WaitGroup
		for i := range 40 {
			require.True(t, n.PromiseMemory(strconv.Itoa(i), 20*mb))
			wakes.Go(func() { n.serve(t, strconv.Itoa(i), 20) })
		}
		require.False(t, n.Crowded())
		wakes.Wait()
		require.Equal(t, 520*time.Millisecond, time.Since(began))
	})
}

func TestAWakeThatWaitsAsksForRoomAndGetsALapsedPromise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSmallNode()
		n.used.Store(500 * mb)
		require.True(t, n.PromiseMemory("never comes", 300*mb))
		require.False(t, n.PromiseMemory("second", 300*mb))
		require.False(t, n.Crowded())
		time.AfterFunc(time.Second, func() { assert.True(t, n.Crowded()) })
		require.NoError(t, n.AwaitMemory(t.Context(), "second", 300*mb))
	})
}

func TestALoneWakeIsTriedHoweverMuchIsExpectedOfIt(t *testing.T) {
	n := newSmallNode()
	n.used.Store(900 * mb)
	require.NoError(t, n.AwaitMemory(t.Context(), "large", 4096*mb))
}

func TestANeighbourThatReadsItsHeapShutsOutNoWakeThatFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSmallNode()
		n.used.Store(600 * mb)
		var job sync.WaitGroup
		defer job.Wait()
		job.Go(func() {
			for range 100 {
				n.TakeMemory(t.Context(), Fault, "report", mb)
				n.used.Add(mb)
				time.Sleep(100 * time.Millisecond)
			}
		})
		time.Sleep(5 * time.Second)
		asked := time.Now()
		require.NoError(t, n.AwaitMemory(t.Context(), "small", 24*mb))
		require.Zero(t, time.Since(asked))
	})
}
