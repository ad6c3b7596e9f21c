package capturetest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
)

func TestOnlyCalmTimeCountsAgainstAFreeze(t *testing.T) {
	for busy, want := range map[time.Duration]time.Duration{0: 2 * time.Second, 5 * time.Second: 6900 * time.Millisecond, time.Hour: answerTimeout} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := withCalmTimeout(t.Context(), 2*time.Second, capture.ErrBusy, func() float64 { return min(time.Since(began), busy).Seconds() / 32 })
			defer cancel()
			<-ctx.Done()
			require.Equal(t, want, time.Since(began))
			require.ErrorIs(t, context.Cause(ctx), capture.ErrBusy)
		})
	}
}
