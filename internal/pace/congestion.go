package pace

import "time"

const (
	// The disk is congested while faults take queueTarget on average. One stall must not count: the
	// larger reads that follow would slow a fast disk enough to keep it so.
	longestFaultRead = 3 * queueTarget
	// congestedFor is how long that outlasts the last fault. A request that a slow disk holds as long shows it too.
	congestedFor = 200 * time.Millisecond
)

// Congested reports whether faults have lately been slow, because the disk takes no more
// requests. A somewhat larger read then costs no more than a small one.
func (s *Scheduler) Congested() bool {
	if s == nil {
		return false
	}
	d := s.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.longHoldAt) < congestedFor ||
		d.usualFaultRead > queueTarget && (len(d.faults.running) > 0 || time.Since(d.faultReadAt) < congestedFor)
}
