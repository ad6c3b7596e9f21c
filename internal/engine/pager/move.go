package pager

import "slices"

// mremap takes markers along, so a pending page only has to be shown at its new address.
//
// A call reports its move some time after it has made it. By then another thread may have moved
// something into the room, or forked, and reported that first. But a mover goes on to report the unmap
// of its source, and waits until that is read; MREMAP_DONTUNMAP does not, and is refused. So before a move is followed, the process's other
// threads are asked what they have yet to report.

// moves is what a space knows of the calls that are under way.
type moves struct {
	open      []pageRange // the sources of moves that have been read, while their unmaps have not
	overtaken []overtaken // oldest first
	births    []*birth    // of the forks that have been seen and not yet placed, oldest first
}

// overtaken is what an unread move took from a range that a later move has filled.
type overtaken struct {
	mover
	pages pageRange
	taken []mapping
}

// move is an mremap that has been read.
type move struct {
	from, to pageRange
	carried  []mapping // as they were shown at from
}

// with returns the view with what a move has carried at its target.
func (v view) with(moved move) view {
	carried := slices.Clone(moved.carried)
	for i, m := range carried {
		carried[i].Pages = between(m.Pages.Start-moved.from.Start+moved.to.Start, m.Pages.End-moved.from.Start+moved.to.Start)
	}
	return view{private: replaceMappings(v.private, moved.to, carried...), shared: replaceMappings(v.shared, moved.to)}
}

// without returns the view with that no longer at its source. Something else may be there by now.
func (v view) without(moved move) view {
	for _, carried := range moved.carried {
		for _, m := range mappingsWithin(v.private, carried.Pages) {
			if m.First == carried.toStore(m.Pages.Start) {
				v.private = replaceMappings(v.private, m.Pages)
			}
		}
	}
	return v
}

// closeMove notes an unmap.
func (m *moves) closeMove(r pageRange) {
	if i := slices.Index(m.open, r); i >= 0 {
		m.open = slices.Delete(m.open, i, i+1)
	}
}

// followMove shows at to what was at from. It needs s.mu locked.
func (s *space) followMove(from, to pageRange) error {
	s.open = append(s.open, from)
	if marked, err := s.broughtMarkers(from, to); err != nil || !marked {
		s.overtaken = slices.DeleteFunc(s.overtaken, func(o overtaken) bool { return o.source.Start == from.Start })
		s.noteMove(move{from: from})
		for stored := range s.storedAt(from) {
			s.voided += s.private.commonPagesLoadedAt(stored)
		}
		s.doubt(from) // the next save takes both as changed, so the order is of no account
		s.doubt(to)
		return err
	}
	s.unsure.Store(true)
	unread, err := s.unreadCalls()
	if err != nil {
		return err
	}
	// A thread that has gone on had moved memory that is not registered.
	s.overtaken = slices.DeleteFunc(s.overtaken, func(o overtaken) bool { return !slices.Contains(unread.movers, o.mover) })
	if err := s.expectForks(len(unread.forks), from); err != nil {
		return err
	}
	moved := move{from: from, to: to, carried: s.takeMoved(from, unread.moves)}
	s.noteMove(moved)
	for _, m := range unread.moves {
		if filled, ok := m.source.intersect(to); ok {
			s.overtaken = append(s.overtaken, overtaken{m, filled, mappingsWithin(s.view.private, filled)})
			s.view.private = replaceMappings(s.view.private, filled)
		}
	}
	s.doubt(to)
	s.view = s.with(moved)
	return nil
}

// takeMoved removes from the view, and returns, what the move from that range took along.
func (s *space) takeMoved(from pageRange, unread []mover) []mapping {
	carried := mappingsWithin(s.view.private, from)
	for _, m := range unread {
		if m.source.Start > from.Start { // it left first, and this mapping grew over its place
			carried = replaceMappings(carried, m.source)
		}
	}
	var earlier []mapping
	s.overtaken = slices.DeleteFunc(s.overtaken, func(o overtaken) bool {
		if o.source.Start == from.Start {
			carried, earlier = replaceMappings(carried, o.pages), append(earlier, mappingsWithin(o.taken, from)...)
		}
		return o.source.Start == from.Start
	})
	for _, m := range carried {
		s.view.private = replaceMappings(s.view.private, m.Pages)
	}
	return append(carried, earlier...)
}

// broughtMarkers asks the page tables about a move that may have. Its thread is held, so nothing else can have changed them.
func (s *space) broughtMarkers(from, to pageRange) (bool, error) {
	may := slices.ContainsFunc(s.overtaken, func(o overtaken) bool { return o.source.Start == from.Start })
	for stored := range s.storedAt(from) {
		may = may || s.private.mayHaveMarkers(stored)
	}
	if !may {
		return false, nil
	} else if err := s.findProcess(); err != nil {
		return false, err
	}
	runs, err := scanPages(nil, s.pagemap, to, pageTracked|pageSwapped)
	return len(runs) > 0, err
}
