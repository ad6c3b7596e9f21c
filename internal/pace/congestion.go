package pace

import (
	"maps"
	"slices"
	"time"
)

const (
	// The disk is congested while faults take queueTarget on average. One stall must not count: the
	// larger reads that follow would slow a fast disk enough to keep it so.
	faultsAveraged   = 64
	longestFaultRead = 3 * queueTarget
	// congestedFor is how long that outlasts the last fault.
	congestedFor = 200 * time.Millisecond
	// starvedAfter is how long faults must queue on such a disk before requests that would add to them
	// are refused. A request takes a hundred faults or several hundred, and must end within 5 s.
	starvedAfter = 10 * time.Millisecond
	// needsPagesFor is how long after a fault a stack's next request is expected to fault too.
	needsPagesFor = 5 * time.Second
	// overdueAfter is how long a request may have waited, while faults queue, before wakes are refused too.
	overdueAfter = 1500 * time.Millisecond
)

func (d *disk) congested() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.faultsAreSlow()
}

func (d *disk) swamped() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.faultsAreSlow() && d.faultsQueue(anyRequest)
}

func (d *disk) starved(stack string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	needsPages := time.Since(d.faultedAt[stack]) < needsPagesFor
	return d.faultsQueue(func(r *request) bool { return needsPages || r.stack == stack })
}

func (d *disk) overdue() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.lateFaultAt) < congestedFor && d.faultsQueue(anyRequest)
}

func anyRequest(*request) bool { return true }

// faultsAreSlow needs d.mu.
func (d *disk) faultsAreSlow() bool {
	return d.usualFaultRead > queueTarget && (d.faults.inFlight > 0 || time.Since(d.faultReadAt) < congestedFor)
}

// faultsQueue reports whether a fault that counts has queued for too long. It needs d.mu.
func (d *disk) faultsQueue(counts func(*request) bool) bool {
	limit := congestedFor // the disk may hang, so that nothing has ended to show that it is slow
	if d.faultsAreSlow() {
		limit = starvedAfter
	}
	return slices.ContainsFunc(d.faults.waiting, func(r *request) bool { return counts(r) && time.Since(r.arrived) > limit })
}

// noteFault needs d.mu.
func (d *disk) noteFault(r *request) {
	if d.faultedAt[r.stack].IsZero() {
		maps.DeleteFunc(d.faultedAt, func(_ string, at time.Time) bool { return r.arrived.Sub(at) > needsPagesFor })
	}
	if d.faultedAt[r.stack] = r.arrived; r.arrived.Sub(r.awaitedSince) > overdueAfter {
		d.lateFaultAt = r.arrived
	}
}
