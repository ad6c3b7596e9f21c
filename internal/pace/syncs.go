package pace

import (
	"slices"
	"sync"
	"time"
)

const (
	// A log's sync that takes stalledSync is no hitch of a busy disk. It counts for syncMemory, or until the next has ended.
	stalledSync = 500 * time.Millisecond
	syncMemory  = 10 * time.Second
)

// syncs watches the logs' syncs, which never queue here. On a node whose
// stacks all sleep they are the only sign that its disk has become slow.
type syncs struct {
	mu       sync.Mutex  // guards the fields below
	began    []time.Time // of those under way, oldest first
	lastTook time.Duration
	lastEnd  time.Time
}

// Syncing says that a log's sync begins.
func (s *Scheduler) Syncing() (done func()) {
	w := &s.syncs
	w.mu.Lock()
	defer w.mu.Unlock()
	began := time.Now()
	w.began = append(w.began, began)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		i := slices.Index(w.began, began)
		w.began, w.lastEnd = slices.Delete(w.began, i, i+1), time.Now()
		w.lastTook = w.lastEnd.Sub(began)
	}
}

// stall returns how long a sync takes if they are stalled, and else 0.
func (w *syncs) stall() (took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.lastEnd) < syncMemory {
		took = w.lastTook
	}
	if len(w.began) > 0 {
		took = max(took, time.Since(w.began[0]))
	}
	if took < stalledSync {
		return 0
	}
	return took
}
