package volume

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhenACheckpointIsDue(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		offsets   func(step int) int // of 1 MB that is written every 100 ms
		steps     int
		wantAfter time.Duration // 0 is never
	}{
		"a little":                 {func(step int) int { return step * mb }, 7, 0},
		"a burst, once it is over": {func(step int) int { return step * mb }, 30, 3700 * time.Millisecond},
		"a load, while it goes on": {func(step int) int { return step * mb }, 600, 12700 * time.Millisecond},
		"the same blocks, all day": {func(step int) int { return step % 100 * mb }, 600, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var churn Churn
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				go func() {
					synctest.Wait()
					for step := 0; step < c.steps && ctx.Err() == nil; step++ {
						churn.add(1, uint64(c.offsets(step)), mb)
						select {
						case <-ctx.Done():
						case <-time.After(100 * time.Millisecond):
						}
					}
				}()
				began := time.Now()
				require.Equal(t, c.wantAfter > 0, churn.AwaitDue(ctx))
				if c.wantAfter > 0 {
					require.InDelta(t, c.wantAfter, time.Since(began), float64(churnLook))
				}
			})
		})
	}
}

func TestABurstDuringACheckpointGetsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var churn Churn
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.AfterFunc(time.Second, func() { churn.add(1, 0, someChurnBytes) })
		require.True(t, churn.AwaitDue(ctx))
		churn.add(1, 0, someChurnBytes)
		require.True(t, churn.AwaitDue(ctx))
		require.False(t, churn.AwaitDue(ctx), "that one wrote nothing")
	})
}
