package pace

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/wait"
)

func TestCopiesTakeTurnsBesideAnotherNodesWakesAndNeverStarve(t *testing.T) {
	const lasts, senders, copyTime = 20 * time.Second, 4, 10 * time.Millisecond
	for name, c := range map[string]struct {
		wakeEvery, wakeTakes time.Duration
		bytes                int64
		least, most          int64 // copies, on two cores
	}{
		"one wake":      {time.Hour, 0, 0, 5800, 8000},
		"a storm":       {time.Second, 200 * time.Millisecond, 0, 120, 190},
		"large copies":  {time.Second, 200 * time.Millisecond, 4 << 20, 9, 12},
		"endless wakes": {100 * time.Millisecond, 100 * time.Millisecond, 0, 30, 40},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				home, receiver := newTwoSlots(), newTwoSlots()
				receiver.disk.board.Store(home.disk.board.Load())
				ctx, cancel := context.WithTimeout(t.Context(), lasts)
				defer cancel()
				var copies atomic.Int64
				var all sync.WaitGroup
				for range senders {
					all.Go(func() {
						time.Sleep(time.Microsecond) // the first wake has begun
						for receiver.AwaitCopy(ctx, c.bytes); wait.For(ctx, copyTime); receiver.AwaitCopy(ctx, c.bytes) {
							copies.Add(1)
						}
					})
				}
				for i := 0; ctx.Err() == nil; i++ {
					require.NoError(t, home.AdmitWake(ctx, strconv.Itoa(i)))
					wait.For(ctx, c.wakeTakes)
					home.Woken(strconv.Itoa(i))
					wait.For(ctx, c.wakeEvery-c.wakeTakes)
				}
				all.Wait()
				require.GreaterOrEqual(t, copies.Load(), c.least)
				require.LessOrEqual(t, copies.Load(), c.most)
			})
		})
	}
}
