package wait

import (
	"context"
	"time"
)

// WithOwnTimeout is context.WithTimeoutCause, but does not count the time in which this process waits for a processor.
// It ends after four times d in any case.
func WithOwnTimeout(ctx context.Context, d time.Duration, cause error) (context.Context, context.CancelFunc) {
	const step, lateStep, stretch = 25 * time.Millisecond, 75 * time.Millisecond, 4
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		defer cancel(cause)
		for began, own := time.Now(), time.Duration(0); own < d && time.Since(began) < stretch*d && ctx.Err() == nil; {
			before := time.Now()
			For(ctx, min(step, d-own))
			if took := time.Since(before); took < lateStep {
				own += took
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
