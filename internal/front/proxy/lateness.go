package proxy

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	latenessSampleGap = 50 * time.Millisecond
	latenessMemory    = 15 * time.Second
	// A stall counts by what it exceeds busyStall. A node may lose the
	// processor stallsPerRefusal times between a deadline and its 503.
	busyStall, stallsPerRefusal = 100 * time.Millisecond, 16
)

// lateness knows how long work that was due has lately waited for a processor on this node.
// It has no timer unless requests are arriving, or the last one stalled.
type lateness struct {
	sampling atomic.Bool

	mu     sync.Mutex
	stalls stalls
	at     time.Time
}

// stalls are those of the last latenessMemory.
type stalls struct {
	worst time.Duration
	// reserve is how long a refusal may take. It counts on no more stalls than there have been:
	// a host that stops its guest once has not starved it.
	reserve time.Duration
}

// sample times a timer, unless one is being timed.
func (l *lateness) sample() {
	if l.sampling.Load() || l.sampling.Swap(true) {
		return
	}
	due := time.Now().Add(latenessSampleGap)
	time.AfterFunc(latenessSampleGap, func() {
		late := time.Since(due)
		l.note(late)
		if l.sampling.Store(false); late > busyStall {
			l.sample()
		}
	})
}

func (l *lateness) note(late time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.faded(); late > min(s.worst, busyStall) {
		s.worst = max(s.worst, late)
		s.reserve = min(s.reserve+max(late-busyStall, 0), stallsPerRefusal*max(s.worst-busyStall, 0))
		l.stalls, l.at = s, time.Now()
	}
}

func (l *lateness) recent() stalls {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.faded()
}

// faded needs mu.
func (l *lateness) faded() stalls {
	left := max(0, 1-float64(time.Since(l.at))/float64(latenessMemory))
	return stalls{time.Duration(left * float64(l.stalls.worst)), time.Duration(left * float64(l.stalls.reserve))}
}
