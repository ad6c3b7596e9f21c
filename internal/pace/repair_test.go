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
		least, most          int64 // copies a second, on two cores
	}{
		"one wake":      {time.Hour, 0, 290, 400},
		"a storm":       {time.Second, 200 * time.Millisecond, 6, 9},
		"endless wakes": {100 * time.Millisecond, 100 * time.Millisecond, 1, 2},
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
						for receiver.AwaitCopy(ctx); wait.For(ctx, copyTime); receiver.AwaitCopy(ctx) {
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
				rate := copies.Load() / int64(lasts/time.Second)
				require.GreaterOrEqual(t, rate, c.least)
				require.LessOrEqual(t, rate, c.most)
			})
		})
	}
}
