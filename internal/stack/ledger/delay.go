package ledger

import (
	"sync"
	"time"
)

// slowCommit is many times what a record takes once it is the oldest, on disks that are busy but well.
const slowCommit = 100 * time.Millisecond

// delays adds up the waits for slow commits.
type delays struct {
	mu    sync.Mutex
	past  time.Duration
	since time.Time // zero while nothing is waited for
}

// next ends the wait that is under way, and may begin another.
func (d *delays) next(waits bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.past, d.since = d.sum(), time.Time{}
	if waits {
		d.since = time.Now()
	}
}

// sum needs mu.
func (d *delays) sum() time.Duration {
	if d.since.IsZero() || time.Since(d.since) < slowCommit {
		return d.past
	}
	return d.past + time.Since(d.since)
}

// Delayed returns how long the tenure has waited for slow commits, the one under way included.
func (t *Tenure) Delayed() time.Duration {
	t.delays.mu.Lock()
	defer t.delays.mu.Unlock()
	return t.delays.sum()
}
