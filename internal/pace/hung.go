package pace

import (
	"slices"
	"time"
)

// Hung reports whether a read that the stack waits for has been at the disk for longer than limit,
// or has queued that long behind another that has. A long queue that moves does not count.
func (s *Scheduler) Hung(stack string, limit time.Duration) bool {
	if s == nil {
		return false
	}
	d := s.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	awaited := func(r *request) bool { return r.stack == stack && r.demand != nil && time.Since(r.arrived) > limit }
	return slices.ContainsFunc([]*lane{&d.faults, &d.bulk}, func(l *lane) bool {
		return slices.ContainsFunc(l.running, func(r *request) bool {
			return time.Since(r.began) > limit && (awaited(r) || slices.ContainsFunc(l.waiting, awaited))
		})
	})
}
