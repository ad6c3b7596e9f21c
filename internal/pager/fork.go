package pager

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/image"
)

var errUnordered = errors.New("cannot tell whether a fork came before a madvise")

// doubt is a loss of the parent's, which a child may have come too early for.
type doubt struct {
	*loss
	begun  bool    // the child is known to be copied after the call began
	traces gapList // those left to look at
}

// fork returns the child that has that userfaultfd. It needs s.mu locked.
func (s *space) fork(fd uffd) *space {
	child := &space{private: s.private.clone(), fd: fd, mappings: s.mappings, clock: s.clock.forked(fd), doubts: slices.Clone(s.doubts), unsurveyed: true}
	giveBack := func(l *loss, traces *gapList) {
		child.private.revive(l.pending)
		child.mappings = slices.Concat(child.mappings, l.mappings)
		child.doubts = append(child.doubts, doubt{l, l.confirmed, *traces})
	}
	for _, l := range s.losses {
		giveBack(l, l.traces.Load())
	}
	for _, l := range s.traced {
		if traces := l.traces.Load(); l.confirmed && len(*traces) > 0 {
			giveBack(l, traces)
		}
	}
	return child
}

// resolveDoubts voids what a child was too late for. The child runs, so its own events can be in the way.
func (s *space) resolveDoubts() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	copiedAt := map[uint64]uint64{} // by generation
	for ; s.fd >= 0 && len(s.doubts) > 0; s.doubts = s.doubts[1:] {
		d := &s.doubts[0]
		if keep, err := s.keeps(d, copiedAt); err != nil {
			return err
		} else if !keep && d.isUnmap {
			s.forget(d.pages)
		} else if !keep {
			s.private.discard(d.pages)
		}
	}
	return nil
}

// keeps reports whether a child is to have the content that a loss took. It needs s.mu locked.
func (s *space) keeps(d *doubt, copiedAt map[uint64]uint64) (keep bool, err error) {
	if m := d.readAt; !d.begun && s.clock.canRead(m) {
		if _, known := copiedAt[m.generation]; !known {
			if copiedAt[m.generation], err = s.copiedAt(m.generation); err != nil {
				return false, err
			}
		}
		if copiedAt[m.generation] < m.ticks {
			return true, nil
		}
		d.begun = copiedAt[m.generation] >= d.begunBy
	}
	if d.isUnmap { // its effect comes first: a child that lacks the area finds out as it does for MADV_DONTFORK
		return !d.begun, nil
	}
	if keep, err = s.hasAny(&d.traces); keep || err != nil {
		return keep, err
	}
	if !d.begun {
		return false, errUnordered
	}
	d.loss.traces.Store(new(gapList)) // later forks need not look
	return false, nil
}

// hasAny reports whether one of the pages is in memory. It fills those before it with their zeros, and takes them off the list.
func (s *space) hasAny(pages *gapList) (bool, error) {
	for len(*pages) > 0 {
		r := (*pages)[0]
		done, errno := s.zeroInArea(r)
		switch errno {
		case 0:
			r.End = r.Start + done
		case unix.EEXIST:
			return true, nil
		case unix.ENOENT, unix.EINVAL: // it was not inherited
		default:
			return false, fillError(errno)
		}
		*pages = pages.without(r)
	}
	return false, nil
}

// revive makes pages pending again, in a store that nobody else uses yet.
func (s *store) revive(extents []image.Extent) {
	for _, e := range extents {
		for i, end := e.Ordinal, e.Ordinal+e.Count; i < end; i += 64 - i%64 {
			taken := ^uint64(0) >> (64 - min(end-i, 64)) << (i % 64)
			s.settled[i/64].And(^taken)
			s.void[i/64].And(^taken)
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
		case errno == unix.EAGAIN, errno == unix.ENOENT && s.changing(): // as in copyIn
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
