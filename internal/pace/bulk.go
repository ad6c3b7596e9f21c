package pace

import (
	"sync"
	"time"
)

const (
	// A disk that gets through busyBytes of chores within busyWindow works, however late its logs' syncs are.
	busyBytes, busyWindow = 16 << 20, 2 * time.Second
	// busyMemory is how long the logs may take to get past what bulk work has left in the disk's queue.
	busyMemory = 3 * time.Second
)

// bulk knows whether the node's own work keeps its disk busy.
type bulk struct {
	mu       sync.Mutex
	unpaced  int
	bytes    int // of chores, since windowAt
	windowAt time.Time
	busyAt   time.Time
}

func (b *bulk) noteChore(bytes int, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.windowAt) > busyWindow {
		b.bytes, b.windowAt = 0, now
	}
	if b.bytes += bytes; b.bytes >= busyBytes {
		b.bytes, b.windowAt, b.busyAt = 0, now, now
	}
}

// Unpaced says that work begins which may write much, and asks for no turn, as a build does.
func (s *Scheduler) Unpaced() (done func()) {
	if s == nil {
		return nothing
	}
	b := &s.disk.ownWork
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unpaced++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.unpaced, b.busyAt = b.unpaced-1, time.Now()
	}
}

// IsBusyWithBulk reports whether the node's own work may be what makes its disk slow. That ends, and says nothing against the disk.
func (s *Scheduler) IsBusyWithBulk() bool {
	if s == nil {
		return false
	}
	b := &s.disk.ownWork
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.unpaced > 0 || time.Since(b.busyAt) < busyMemory
}
