package pager

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/image"
)

// Events do not say what a process has. Each is reported with no lock held, so another thread's munmap
// or madvise can be read before a fork that came first, or after one that came later. A munmap that fails
// sends one too, and MADV_DONTFORK and MADV_WIPEONFORK send none.
//
// So every pending page has a marker in the page tables: write protection on an empty entry. The kernel
// copies, moves and drops it just as it would the page, and the image's content goes only where there is one.
//
// V8's heap is the exception, and is called bare. It is so scattered that its markers would take longer than
// a wake. Forks leave it out, and the few calls that could change it unseen are refused; see TrapFilter.

// markPages is how many one thread marks at a time.
const markPages = 4096

// markersRefuseZeros is set once the kernel has shown what offerZeros relies on.
var markersRefuseZeros atomic.Bool

// StoredAreas are the Private and Copied areas of a space that have pages or gaps, in address order.
type StoredAreas struct {
	Marked []Span
	Bare   []Span // with MADV_DONTFORK, and where the kernel puts no mapping by itself
}

// PlanMarkers takes the areas of each space. Call it before TrapFilter and Attach.
func (p *Pager) PlanMarkers(spaces []StoredAreas) error {
	if len(spaces) == 0 || len(spaces) != len(p.originals) {
		return fmt.Errorf("%w: it has %d processes and %d address spaces", image.ErrUnusable, len(spaces), len(p.originals))
	}
	for i, areas := range spaces {
		o := p.originals[i]
		for _, a := range areas.Marked {
			if !p.isWhole() {
				o.toMark = slices.AppendSeq(o.toMark, p.stores[i].pieces(pagesOf(a.Start, a.End), markPages))
			}
		}
		for _, a := range areas.Bare {
			o.bare = appendRange(o.bare, pagesOf(a.Start, a.End))
		}
	}
	return nil
}

// mark puts markers on the pending pages of the pieces, before the process runs.
func (s *space) mark(pieces []pageRange) error {
	s.mu.Lock() // protecting a page that has just come in would hide a write to it
	defer s.mu.Unlock()
	if s.fd < 0 {
		return errGone
	}
	var group errgroup.Group
	group.SetLimit(readers)
	var err error
	for _, piece := range pieces {
		if piece.count() >= markPages {
			group.Go(func() error { return s.markPiece(piece) })
		} else if err == nil {
			err = s.markPiece(piece)
		}
	}
	return errors.Join(err, group.Wait())
}

func (s *space) markPiece(piece pageRange) error {
	for run := range s.private.pendingRuns(piece) {
		if err := s.markRun(run); err != nil {
			return err
		}
	}
	return nil
}

func (s *space) markRun(r pageRange) error {
	if errno := s.fd.protect(r); errno != 0 {
		return fmt.Errorf("mark pages: %w", fillError(errno))
	}
	if markersRefuseZeros.Load() {
		return nil
	}
	if _, errno := s.fd.zero(onePage(r.Start)); errno == unix.EEXIST {
		markersRefuseZeros.Store(true)
	} else if errno == 0 {
		return errors.New("this kernel fills a marked page with zeros, so a fork could not be followed")
	}
	return nil
}

// dropUnmarked voids the pending ones among those pages of the store, which m shows, if their markers are gone.
// A call that takes a marker away and sends an event lets no fill through until that is read. It needs s.mu.
func (s *space) dropUnmarked(m mapping, stored pageRange) error {
	if !s.unsure.Load() {
		return nil
	}
	drop := s.scanMarkers
	if s.pagemap < 0 {
		drop = s.offerZeros
	}
	for r := range s.bare.outside(between(m.toSpace(stored.Start), m.toSpace(stored.End))) {
		if err := drop(m.clip(r)); err != nil {
			return err
		}
	}
	return nil
}

func (s *space) scanMarkers(m mapping) error {
	runs, err := scanPages(nil, s.pagemap, m.Pages, pageTracked)
	if err != nil {
		return fmt.Errorf("look for markers: %w", err)
	}
	for empty := range rangesOf(runs, pageRun.isInMemory).outside(m.Pages) {
		if errno := s.fd.probe(onePage(allPages.End - 1)); errno == unix.EAGAIN || errno == unix.ESRCH {
			return fillError(errno) // it may have moved
		}
		for run := range s.private.pendingRuns(m.clip(empty).objectPages()) {
			s.private.noteEmpty(run)
		}
	}
	return nil
}

// offerZeros needs no pagemap, which is dear to find for a fork. A marker refuses them.
func (s *space) offerZeros(m mapping) error {
	for e := range s.private.pending(m.objectPages()) {
		for page := e.Page; page < e.End(); page++ {
			switch _, errno := s.fd.zero(onePage(m.toSpace(page))); {
			case errno == unix.EEXIST:
			case errno == 0:
				s.private.noteEmpty(onePage(page))
			case isOutsideArea(errno):
				s.private.doubt(onePage(page)) // it may have begun to move
			default:
				return fillError(errno)
			}
		}
	}
	return nil
}

// mapsObject reports whether a page where the image has shared memory still is that. Shared memory has
// no markers, but nothing of it is pending once any has moved or grown, so only private memory
// can have taken its place. That is given its zeros. It needs s.mu.
func (s *space) mapsObject(page uint64) (bool, error) {
	switch errno := s.fd.probe(onePage(page)); errno {
	case unix.EAGAIN, unix.ESRCH:
		return false, fillError(errno)
	case unix.ENOENT:
		return false, nil
	case unix.EINVAL: // shared memory could give that too, and must not get zeros
		if errno = s.fd.unprotect(onePage(page)); errno == 0 {
			_, _ = s.fd.zero(onePage(page)) // if it fails, the page faults again
			return false, nil
		} else if errno != unix.ENOENT {
			return false, fillError(errno)
		}
	}
	return true, nil
}
