package member

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewell/internal/wait"
)

// backoff spaces retries, with jitter so that nodes which start together spread out.
type backoff struct {
	gap, limit time.Duration
	reported   time.Time
}

const firstRetryGap = 20 * time.Millisecond

func newBackoff(limit time.Duration) *backoff {
	return &backoff{gap: firstRetryGap, limit: limit, reported: time.Now()}
}

func (b *backoff) reset() { b.gap = firstRetryGap }

func (b *backoff) wait(ctx context.Context) bool {
	b.gap = min(b.gap*5/4, b.limit)
	return wait.For(ctx, b.gap/2+rand.N(b.gap))
}

func (b *backoff) shouldReport() bool {
	due := time.Since(b.reported) > 10*time.Second
	if due {
		b.reported = time.Now()
	}
	return due
}
