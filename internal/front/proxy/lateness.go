package proxy

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	latenessSampleGap = 50 * time.Millisecond
	latenessMemory    = 15 * time.Second
)

// lateness knows how long work that was due has lately waited for a processor on this node.
// It has no timer unless requests are arriving.
type lateness struct {
	sampling atomic.Bool

	mu      sync.Mutex
	worst   time.Duration
	worstAt time.Time
}

// sample times a timer, unless one is being timed.
func (l *lateness) sample() {
	if l.sampling.Load() || l.sampling.Swap(true) {
		return
	}
	due := time.Now().Add(latenessSampleGap)
	time.AfterFunc(latenessSampleGap, func() {
		l.note(time.Since(due))
		l.sampling.Store(false)
	})
}

func (l *lateness) note(late time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if late > l.faded() {
		l.worst, l.worstAt = late, time.Now()
	}
}

func (l *lateness) recent() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.faded()
}

// faded needs mu.
func (l *lateness) faded() time.Duration {
	left := max(0, 1-float64(time.Since(l.worstAt))/float64(latenessMemory))
	return time.Duration(left * float64(l.worst))
}
