package sandbox

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// shares holds the limits that a box's cells have together. The box's cgroup has the processors'
// quota and share. Beneath it are the cells' own, and one for each pool with its cells' beneath that.
type shares struct {
	cgroup *cgroup

	mu       sync.Mutex
	cpus     float64
	lifts    int
	isClosed bool
	tenants  map[*Tenant]struct{}
	// ran is how long the box had tenants until changedAt.
	ran       time.Duration
	changedAt time.Time
}

// LimitCPU bounds all of the box's cells together; zero means no limit. While
// a cell with a higher limit of its own is claimed, that one holds.
func (s *shares) LimitCPU(cpus float64) error {
	return s.change(func() { s.cpus = cpus })
}

// LiftCPULimit suspends LimitCPU until its result is called. The cells' own limits stay.
func (s *shares) LiftCPULimit() (restore func()) {
	_ = s.change(func() { s.lifts++ }) // a failure only costs time
	return func() { _ = s.change(func() { s.lifts-- }) }
}

// change applies the quota that holds after edit. Version 1 refuses one below a child's.
func (s *shares) change(edit func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.ran, s.changedAt = s.ranUntil(now), now
	edit()
	if s.cgroup == nil || s.cgroup.tree.noCPU {
		return nil
	} else if s.cpus == 0 || s.lifts > 0 {
		return s.cgroup.limit(Limits{})
	}
	cpus := s.cpus
	for t := range s.tenants {
		cpus = max(cpus, t.Limits.CPUs)
	}
	return s.cgroup.limit(Limits{CPUs: cpus})
}

// admit makes room for a tenant, and returns the parent of its cell's cgroup. leave is due also after an error.
func (s *shares) admit(t *Tenant) (parent *cgroup, leave func(), err error) {
	var poolErr error
	err = s.change(func() {
		if parent = s.cgroup; t.Pool != "" && parent != nil {
			parent, poolErr = s.widenPool(t)
		}
		s.tenants[t] = struct{}{}
	})
	leave = func() { _ = s.change(func() { delete(s.tenants, t) }) } // the next change tries again
	return parent, leave, errors.Join(poolErr, err)
}

// widenPool never lowers the limits of a pool that is in use, which would kill. The caller holds mu.
func (s *shares) widenPool(t *Tenant) (*cgroup, error) {
	pool, isInUse := s.cgroup.pools[t.Pool], false
	limits := Limits{MemoryBytes: t.Limits.MemoryBytes, Processes: t.Limits.Processes}
	for other := range s.tenants {
		if other.Pool == t.Pool && pool != nil {
			limits, isInUse = Limits{MemoryBytes: max(limits.MemoryBytes, pool.limits.MemoryBytes), Processes: max(limits.Processes, pool.limits.Processes)}, true
		}
	}
	if !isInUse { // the last may be charged for files that its cells have left in a borrowed folder
		fresh, err := s.cgroup.tree.makeParent(fmt.Sprint(s.cgroup.name, "/", t.Pool, "-", s.cgroup.tree.next.Add(1)))
		if err != nil {
			return nil, err
		}
		pool.release()
		pool, s.cgroup.pools[t.Pool] = fresh, fresh
	}
	return pool, pool.limit(limits)
}

// close removes the box's cgroup.
func (s *shares) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cgroup.release()
	s.cgroup, s.isClosed = nil, true
}
