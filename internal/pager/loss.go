package pager

import (
	"math"
	"slices"
	"sync/atomic"

	"tidewell/internal/image"
)

// A fork is reported after the address space was copied, and a madvise before its pages go. So
// another thread's munmap or madvise can be reported first and yet come too late for the child.
// A space therefore remembers what its events took from the image. A child gets all of that back,
// and before anything is filled its own clock, areas and page tables say what it keeps.

// maxTraced bounds the discards that are watched for their effect. MADV_FREE may never have one.
const maxTraced = 256

// loss is what one event took from the image.
type loss struct {
	pages     pageRange
	pending   []image.Extent
	mappings  []mapping
	isUnmap   bool
	readAt    moment
	begunBy   uint64 // the tick by which the call had begun; nearly always readAt's
	confirmed bool   // every fork that is yet to be reported began after the call did
	// traces are pages that a discard empties with the others, and that were not filled since.
	// A child that has one of them in memory was copied before the call took effect.
	traces atomic.Pointer[gapList]
}

// noteRemove is called before madvise's pages are discarded. It needs s.mu locked.
func (s *space) noteRemove(r pageRange, waiting bool) {
	s.dropTraces(r)
	l := &loss{pages: r, pending: slices.Collect(s.private.pending(r))}
	if len(l.pending) == 0 {
		return
	}
	s.noteLoss(l, waiting)
	if len(s.doubts) > 0 { // some of l.pending may turn out to have been void
		return
	}
	if traces := s.private.traces(r, l.pending); len(traces) > 0 {
		l.traces.Store(&traces)
		if s.traced = append(s.traced, l); len(s.traced) > maxTraced {
			s.dropTraces(s.traced[0].pages)
		}
	}
}

// traces returns a loaded page of r. Failing that, it returns all that the program may have filled.
func (s *store) traces(r pageRange, pending []image.Extent) gapList {
	for e := range s.outside(s.void, r) {
		for i := range e.Count {
			if s.settled.has(e.Ordinal + i) {
				return gapList{onePage(e.Page + uint64(i))}
			}
		}
	}
	var taken gapList
	for _, e := range pending {
		taken = appendRange(taken, between(e.Page, e.End()))
	}
	return slices.Collect(gapList(taken.around()).within(r))
}

// noteUnmap is called before r is forgotten. It needs s.mu locked.
func (s *space) noteUnmap(r pageRange, waiting bool) {
	s.dropTraces(r)
	if _, ok := r.intersect(pagesOf(ClockStart, ClockStart+ClockBytes)); ok {
		s.clock.broken = true
	}
	l := &loss{pages: r, pending: slices.Collect(s.private.pending(r)), mappings: mappingsWithin(s.mappings, r), isUnmap: true}
	if len(l.pending)+len(l.mappings) > 0 {
		s.noteLoss(l, waiting)
	}
}

// noteLoss needs no bound of its own: a page is lost only once.
func (s *space) noteLoss(l *loss, waiting bool) {
	l.readAt, l.begunBy = s.clock.now, math.MaxUint64
	if waiting || s.tick() {
		l.begunBy = s.clock.now.ticks
	}
	l.traces.Store(new(gapList))
	if p := s.pager; len(s.losses) == 0 {
		p.tasks.Go(func() { _ = persist(p.ctx, s.confirmLosses) })
	}
	s.losses = append(s.losses, l)
}

// noteZeros says that r was empty and has been filled. It needs s.mu.
func (s *space) noteZeros(r pageRange) {
	for _, l := range s.traced {
		for _, overlaps := l.pages.intersect(r); overlaps; {
			old := l.traces.Load()
			rest := old.without(r)
			overlaps = !l.traces.CompareAndSwap(old, &rest)
		}
	}
}

// dropTraces makes the discards in r take effect for every later fork, since something else happens
// there now: an earlier MADV_FREE has left its traces in memory. It needs s.mu locked.
func (s *space) dropTraces(r pageRange) {
	s.traced = slices.DeleteFunc(s.traced, func(l *loss) bool {
		if _, ok := l.pages.intersect(r); ok {
			l.traces.Store(new(gapList))
		}
		return len(*l.traces.Load()) == 0
	})
}

// confirmLosses waits for a moment at which no event is under way, and so no fork.
func (s *space) confirmLosses() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 || len(s.losses) == 0 {
		return nil
	}
	if s.changing() {
		return errLater
	}
	for _, l := range s.losses {
		l.confirmed = true
	}
	s.losses = nil
	return nil
}
