package pace

import (
	"slices"
	"sync"
	"time"
)

const (
	// One sync that takes stalledSync is no hitch of a busy disk. Shorter ones count only if they are the rule.
	stalledSync  = 500 * time.Millisecond
	syncsSampled = 5
)

// syncs watches the logs' syncs, which never queue here. On a node whose
// stacks all sleep they are the only sign that its disk has become slow.
type syncs struct {
	mu    sync.Mutex  // guards the fields below
	began []time.Time // of those under way, oldest first
	// took is of the latest that did not overlap, latest first: one hitch holds up all that are under way.
	took      [syncsSampled]time.Duration
	sampledAt time.Time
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
		if w.began = slices.Delete(w.began, i, i+1); began.Before(w.sampledAt) {
			return
		}
		if began.Sub(w.sampledAt) > slowMemory {
			clear(w.took[:])
		}
		copy(w.took[1:], w.took[:])
		w.took[0], w.sampledAt = ownTime(time.Since(began), s.disk.processors.pressure()), time.Now()
	}
}

// expected returns how long the next sync will take.
func (w *syncs) expected() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	var took [syncsSampled]time.Duration
	if time.Since(w.sampledAt) < slowMemory {
		took = w.took
	}
	latest := took[0]
	if len(w.began) > 0 {
		latest = max(latest, time.Since(w.began[0]))
	}
	if latest >= stalledSync {
		return latest
	}
	slices.Sort(took[:])
	return took[syncsSampled/2]
}
