package pager

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tidewell/internal/image"
)

// A fork is reported after the address space was copied, so another thread's munmap or madvise can
// be reported first and yet come too late for the child. A space therefore remembers what its latest
// events took from the image, and the child's own areas and page tables say what it still has.

// maxLosses is far more than the threads of a process can have under way during one fork.
const maxLosses = 256

// loss is what one event took from the image.
type loss struct {
	pages    pageRange
	pending  []image.Extent
	mappings []mapping
	// witness is a loaded page that madvise drops with the others. It is 0 for an unmap.
	witness uint64
	// refilled is set once the range has new content, so that the witness proves nothing.
	refilled atomic.Bool
}

func (l *loss) isUnmap() bool { return l.witness == 0 }

// noteRemove is called before madvise's pages are discarded. It needs s.mu locked.
func (s *space) noteRemove(r pageRange) {
	s.noteRefill(r) // an earlier MADV_FREE has left its witness in memory
	if _, ok := s.private.firstPending(r); !ok {
		return
	}
	for e := range s.private.outside(s.private.void, r) {
		for i := range e.Count {
			if s.private.settled.has(e.Ordinal + i) {
				s.noteLoss(&loss{pages: r, pending: slices.Collect(s.private.pending(r)), witness: e.Page + uint64(i)})
				return
			}
		}
	}
}

// noteUnmap is called before r is forgotten. It needs s.mu locked.
func (s *space) noteUnmap(r pageRange) {
	l := &loss{pages: r, pending: slices.Collect(s.private.pending(r)), mappings: mappingsWithin(s.mappings, r)}
	if len(l.pending)+len(l.mappings) > 0 {
		s.noteLoss(l)
	}
}

func (s *space) noteLoss(l *loss) {
	if p := s.pager; len(s.losses) == 0 {
		p.tasks.Go(func() { _ = persist(p.ctx, s.confirmLosses) })
	}
	s.losses = append(s.losses[max(len(s.losses)+1-maxLosses, 0):], l)
}

// noteRefill says that r holds something new, if only zeros. It needs s.mu.
func (s *space) noteRefill(r pageRange) {
	for _, l := range s.losses {
		if _, ok := l.pages.intersect(r); ok {
			l.refilled.Store(true)
		}
	}
}

// confirmLosses makes the losses so far final, which they are once no event is under way.
func (s *space) confirmLosses() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd >= 0 && len(s.losses) > 0 && s.fd.probe(onePage(allPages.End-1)) == unix.EAGAIN {
		return errLater
	}
	s.losses = nil
	return nil
}

// fork returns the child that has that userfaultfd. It needs s.mu locked.
func (s *space) fork(fd uffd) *space {
	child := &space{private: s.private.clone(), fd: fd, mappings: s.mappings, unsurveyed: true}
	for _, l := range s.losses {
		// An unmap needs no proof: a child that lacks the area finds out as it does for MADV_DONTFORK.
		if !l.refilled.Load() && (l.isUnmap() || child.has(l.witness)) {
			child.private.revive(l.pending)
			child.mappings = slices.Concat(child.mappings, l.mappings)
		}
	}
	return child
}

// has reports whether a void page is in memory all the same. If not, it is filled with its zeros.
func (s *space) has(page uint64) bool {
	_, errno := s.fd.zero(onePage(page))
	return errno == unix.EEXIST
}

// revive makes pages pending again, in a store that nobody else uses yet.
func (s *store) revive(extents []image.Extent) {
	for _, e := range extents {
		for i := e.Ordinal; i < e.Ordinal+e.Count; i++ {
			s.settled[i/64].And(^(uint64(1) << (i % 64)))
			s.void[i/64].And(^(uint64(1) << (i % 64)))
		}
	}
}

// mappingsWithin returns the parts of the mappings that lie in r.
func mappingsWithin(mappings []mapping, r pageRange) (parts []mapping) {
	for _, m := range mappings {
		if part, ok := m.Pages.intersect(r); ok {
			parts = append(parts, mapping{Pages: part, Object: m.Object, First: m.First + part.Start - m.Pages.Start})
		}
	}
	return parts
}

// survey forgets the areas that a fork did not inherit, before something else can move there.
func (s *space) survey() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.unsurveyed || s.fd < 0 {
		return nil
	}
	var err error
	var bisect func(r pageRange)
	bisect = func(r pageRange) {
		switch errno, middle := s.fd.probe(r), r.Start+r.count()/2; {
		case errno == unix.EAGAIN:
			err = errLater
		case errno != unix.ENOENT:
		case r.count() == 1:
			s.forget(r)
		default:
			bisect(between(r.Start, middle))
			bisect(between(middle, r.End))
		}
	}
	for e := range s.private.pending(allPages) {
		bisect(between(e.Page, e.End()))
	}
	for _, m := range s.mappings {
		bisect(m.Pages)
	}
	s.unsurveyed = err != nil
	return err
}
