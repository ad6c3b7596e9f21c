package pager

import (
	"iter"
	"os"
	"sync"

	"tidewell/internal/engine/image"
)

// store is the state of each page that the image has for one address space or shared object.
type store struct {
	*image.Memory
	settled bitmap // loaded or void, by image.Extent.Ordinal
	void    bitmap
	// unmarked are the settled pages that no fork can have a marker for.
	unmarked bitmap
	// doubted were pending when their unmap was reported. They are void unless their markers say otherwise.
	doubted  bitmap
	common   bitmap // another process has them too, or may; see copies
	usage    *usage // shared with forks, whose faults predict those of the next fork
	forecast forecast
}

func newStore(m *image.Memory) *store {
	words := (m.Pages() + 63) / 64
	return &store{Memory: m, settled: make(bitmap, words), void: make(bitmap, words), unmarked: make(bitmap, words),
		doubted: make(bitmap, words), common: make(bitmap, words), usage: newUsage()}
}

func (s *store) clone() *store {
	return &store{Memory: s.Memory, settled: s.settled.clone(), void: s.void.clone(), unmarked: s.unmarked.clone(),
		doubted: s.doubted.clone(), common: make(bitmap, len(s.common)), usage: s.usage}
}

// within yields the stored parts of r.
func (s *store) within(r pageRange) iter.Seq[image.Extent] {
	return func(yield func(image.Extent) bool) {
		for _, e := range s.From(r.Start) {
			if e.Page >= r.End || r.Start >= r.End || !yield(e.Clip(r.Start, r.End)) {
				return
			}
		}
	}
}

// pieces splits r into ranges of that many stored pages, and the rest.
func (s *store) pieces(r pageRange, pages uint32) iter.Seq[pageRange] {
	return func(yield func(pageRange) bool) {
		start, room := r.Start, pages
		for e := range s.within(r) {
			for ; e.Count >= room; room = pages {
				end := e.Page + uint64(room)
				if !yield(between(start, end)) {
					return
				}
				start, e.Page, e.Count = end, end, e.Count-room
			}
			room -= e.Count
		}
		yield(between(start, r.End))
	}
}

// outside yields the stored parts of r that are not in set.
func (s *store) outside(set bitmap, r pageRange) iter.Seq[image.Extent] {
	return func(yield func(image.Extent) bool) {
		for e := range s.within(r) {
			for i, end := e.Ordinal, e.Ordinal+e.Count; i < end; {
				first := set.skip(i, end, true)
				if i = set.skip(first, end, false); i > first && !yield(e.Clip(e.Page+uint64(first-e.Ordinal), e.Page+uint64(i-e.Ordinal))) {
					return
				}
			}
		}
	}
}

// pending yields the parts of r that are only in the image.
func (s *store) pending(r pageRange) iter.Seq[image.Extent] { return s.outside(s.settled, r) }

// pendingRuns is pending, with the extents that touch joined.
func (s *store) pendingRuns(r pageRange) iter.Seq[pageRange] {
	return func(yield func(pageRange) bool) {
		var run pageRange
		for e := range s.pending(r) {
			if e.Page != run.End {
				if run.count() > 0 && !yield(run) {
					return
				}
				run.Start = e.Page
			}
			run.End = e.End()
		}
		if run.count() > 0 {
			yield(run)
		}
	}
}

// lacking counts the pending pages.
func (s *store) lacking() int { return s.Pages() - s.settled.count() }

func (s *store) firstPending(r pageRange) (image.Extent, bool) {
	for e := range s.pending(r) {
		return e, true
	}
	return image.Extent{}, false
}

func (s *store) mayHaveMarkers(r pageRange) bool {
	for range s.outside(s.unmarked, r) {
		return true
	}
	return false
}

func (s *store) noteLoaded(first, count uint32) {
	s.unmarked.add(first, count)
	s.settled.add(first, count)
}

// noteEmpty says that r was found to have neither pages nor markers.
func (s *store) noteEmpty(r pageRange) {
	for e := range s.within(r) {
		s.void.add(e.Ordinal, e.Count)
		s.noteLoaded(e.Ordinal, e.Count)
	}
}

func (s *store) isDoubted(page uint64) bool {
	e, stored := s.At(page)
	return stored && s.doubted.has(e.Ordinal) && !s.unmarked.has(e.Ordinal)
}

// doubt voids r, in a way that trust can undo.
func (s *store) doubt(r pageRange) {
	for e := range s.pending(r) {
		s.doubted.add(e.Ordinal, e.Count)
	}
	for e := range s.within(r) {
		s.void.add(e.Ordinal, e.Count)
		s.settled.add(e.Ordinal, e.Count)
	}
}

// trust makes the doubted pages of r pending again. They stay void, so a save stores those that come in.
func (s *store) trust(r pageRange) {
	for e := range s.outside(s.unmarked, r) {
		for i := e.Ordinal; i < e.Ordinal+e.Count; i++ {
			if s.doubted.has(i) {
				s.settled.remove(i, 1)
			}
		}
	}
}

// discarded returns the pages that were given back before they came in. MADV_FREE leaves their markers, and a fault there gets zeros.
func (s *store) discarded() bitmap {
	pages := make(bitmap, len(s.void))
	for i := range pages {
		pages[i].Store(s.void[i].Load() & s.settled[i].Load() &^ s.unmarked[i].Load() &^ s.doubted[i].Load())
	}
	return pages
}

// revive makes r pending again, in a snapshot.
func (s *store) revive(r pageRange) {
	for e := range s.within(r) {
		s.settled.remove(e.Ordinal, e.Count)
		s.void.remove(e.Ordinal, e.Count)
	}
}

func (s *store) discard(r pageRange) {
	for e := range s.within(r) {
		s.doubted.remove(e.Ordinal, e.Count)
		s.void.add(e.Ordinal, e.Count)
		s.settled.add(e.Ordinal, e.Count)
	}
}

// object is shared anonymous memory, kept in a memfd.
type object struct {
	*store
	file *os.File // closed once the tree runs, unless pages are pending
	info os.FileInfo
	// mu is read-locked from finding a page pending until it is marked as loaded.
	mu sync.RWMutex

	zeros zeroRun
}
