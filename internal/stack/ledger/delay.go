package ledger

import (
	"sync"
	"sync/atomic"
	"time"
)

// stalledCommit is more than a far replica explains.
const stalledCommit = 500 * time.Millisecond

// delays adds up the waits for slow commits.
type delays struct {
	mu      sync.Mutex
	stalled time.Duration
	since   time.Time // zero while nothing is waited for

	committedBytes atomic.Int64
}

// next ends the wait that is under way, and may begin another.
func (d *delays) next(waits bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stalled, d.since = d.sum(), time.Time{}
	if waits {
		d.since = time.Now()
	}
}

// sum needs mu.
func (d *delays) sum() time.Duration {
	if d.since.IsZero() || time.Since(d.since) < stalledCommit {
		return d.stalled
	}
	return d.stalled + time.Since(d.since)
}

// Stalled returns how long the tenure has waited for slow commits, the one under way included.
func (t *Tenure) Stalled() time.Duration {
	t.delays.mu.Lock()
	defer t.delays.mu.Unlock()
	return t.delays.sum()
}

// CommittedBytes returns the size of all records that the tenure has committed.
func (t *Tenure) CommittedBytes() int64 { return t.delays.committedBytes.Load() }
