package pace

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// wakeAndLoad returns how long a new wake takes to read so much, with 16 reads waiting.
func (d *fakeDisk) wakeAndLoad(t *testing.T, stack string, bytes int64) time.Duration {
	began := time.Now()
	require.NoError(t, d.scheduler.AdmitWake(t.Context(), stack))
	var readers sync.WaitGroup
	var asked atomic.Int64
	for range 16 {
		readers.Go(func() {
			for asked.Add(megabyte/2) <= bytes && d.do(t.Context(), WorkingSet, stack, megabyte/2) {
			}
		})
	}
	readers.Wait()
	return time.Since(began)
}

func TestASmallWakePassesALargeLoadButAnotherLargeOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: 1000 * megabyte}
		var wakes sync.WaitGroup
		var first, second time.Duration
		wakes.Go(func() { first = d.wakeAndLoad(t, "first", 400*megabyte) })
		time.Sleep(100 * time.Millisecond)
		wakes.Go(func() { second = d.wakeAndLoad(t, "second", 400*megabyte) })
		time.Sleep(100 * time.Millisecond)
		require.Less(t, d.wakeAndLoad(t, "small", 20*megabyte), 30*time.Millisecond)
		wakes.Wait()
		require.Less(t, first, 500*time.Millisecond, "it has let only the others' beginnings pass")
		require.Greater(t, second, 700*time.Millisecond)
	})
}

func TestAWakesLoadKeepsSeveralReadsAtTheDiskBesideAChain(t *testing.T) {
	const speed, oneRead = 4000 * megabyte, time.Second / 8000
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		require.NoError(t, d.scheduler.AdmitWake(ctx, "waking"))
		defer d.load(ctx, WorkingSet, "waking")()
		defer d.load(ctx, WorkingSet, "waking")()
		time.Sleep(200 * time.Millisecond) // until the disk's speed is known
		for range 10 {
			d.do(ctx, Fault, "another", 4096)
		}
		began := time.Now()
		d.do(ctx, Fault, "another", 4096)
		require.Greater(t, time.Since(began), 3*oneRead)
		require.Less(t, time.Since(began), 5*oneRead)
	})
}
