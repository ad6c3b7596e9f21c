package ledger

import (
	"sync"
	"time"
)

const (
	// slowCommit is many times what a record takes once it is the oldest, on disks that are busy but well.
	slowCommit = 100 * time.Millisecond
	// stalledCommit is more than a far replica or a large import explains.
	stalledCommit = 500 * time.Millisecond
)

// delays adds up the waits for slow commits.
type delays struct {
	mu            sync.Mutex
	slow, stalled time.Duration
	since         time.Time // zero while nothing is waited for
}

// next ends the wait that is under way, and may begin another.
func (d *delays) next(waits bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.slow += d.underWay(slowCommit)
	d.stalled += d.underWay(stalledCommit)
	if d.since = (time.Time{}); waits {
		d.since = time.Now()
	}
}

// underWay returns the age of the present wait, or 0 if that is less than least. It needs mu.
func (d *delays) underWay(least time.Duration) time.Duration {
	if d.since.IsZero() || time.Since(d.since) < least {
		return 0
	}
	return time.Since(d.since)
}

// Delayed returns how long the tenure has waited for slow commits, the one under way included.
func (t *Tenure) Delayed() time.Duration {
	t.delays.mu.Lock()
	defer t.delays.mu.Unlock()
	return t.delays.slow + t.delays.underWay(slowCommit)
}

// Stalled returns the part of Delayed that only a fault explains.
func (t *Tenure) Stalled() time.Duration {
	t.delays.mu.Lock()
	defer t.delays.mu.Unlock()
	return t.delays.stalled + t.delays.underWay(stalledCommit)
}
