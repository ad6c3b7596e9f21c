package urgent

import (
	"sync/atomic"
	"time"
)

var epoch = time.Now()

// Budget is a token bucket of processor time. Its methods may be called from any goroutine.
type Budget struct {
	Cores float64       // how fast it fills
	Burst time.Duration // how much it holds

	fullAt atomic.Int64 // in nanoseconds since epoch
}

// Spend takes that much out, also if it is not there.
func (b *Budget) Spend(now time.Time, used time.Duration) {
	for {
		old := b.fullAt.Load()
		if b.fullAt.CompareAndSwap(old, max(old, int64(now.Sub(epoch)))+int64(float64(used)/b.Cores)) {
			return
		}
	}
}

// Lasts reports whether any is left.
func (b *Budget) Lasts(now time.Time) bool {
	return float64(b.fullAt.Load()-int64(now.Sub(epoch)))*b.Cores < float64(b.Burst)
}
