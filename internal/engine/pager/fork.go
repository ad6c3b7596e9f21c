package pager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A fork and a move that are under way together can have taken effect in either order, whichever is read first.
// So such a child is not served until those moves have been read. Then its own markers say which of them it has.

// birth is a fork that has been copied, and the moves that were under way when it was first seen. Later ones are not in it.
type birth struct {
	child   *space      // nil until its event is read, and locked from then on
	view    view        // without those moves
	awaited []pageRange // the sources of the unread ones
	earlier []overtaken // these have made room for a move that is in the view, so the child has them
	moves   []move      // the read ones that carried markers which a fork inherits
}

func sourcesOf(movers []mover) (sources []pageRange) {
	for _, m := range movers {
		sources = append(sources, m.source)
	}
	return sources
}

func (b *birth) isUnread() bool { return b.child == nil }

func (s *space) newBirth(awaited []pageRange) *birth {
	b := &birth{view: s.view, awaited: awaited, earlier: slices.Clone(s.overtaken)}
	s.births = append(s.births, b)
	return b
}

// expectForks notes that so many forks were seen waiting while the move from that source was held.
func (s *space) expectForks(forks int, from pageRange) error {
	for _, b := range s.births {
		if b.isUnread() {
			forks--
		}
	}
	if forks <= 0 {
		return nil
	}
	unread, err := s.unreadCalls() // a thread may have moved after it was asked, and before they were copied
	for range forks {
		s.newBirth(append(sourcesOf(unread.moves), from))
	}
	return err
}

// noteMove tells the births that await it. Its thread must still be held.
func (s *space) noteMove(m move) {
	for _, b := range s.births {
		if i := slices.IndexFunc(b.awaited, func(r pageRange) bool { return r.Start == m.from.Start }); i >= 0 {
			if b.awaited = slices.Delete(b.awaited, i, i+1); len(m.carried) > 0 && s.isInherited(m.to) {
				b.moves = append(b.moves, m)
			}
		}
	}
}

// isInherited reports whether a fork gets the content of the mapping that has r.
func (s *space) isInherited(r pageRange) bool {
	for _, t := range s.search() {
		var start, end uint64
		for line := range strings.Lines(t.read("smaps")) {
			if flags, last := strings.CutPrefix(line, "VmFlags:"); last && pagesOf(start, end).contains(r.Start) {
				return !strings.Contains(flags, " dc") && !strings.Contains(flags, " wf")
			} else if line[0] > 'Z' || line[0] < 'A' {
				_, _ = fmt.Sscanf(line, "%x-%x", &start, &end)
			}
		}
	}
	return true
}

// followFork adopts the child that has that userfaultfd, and leaves it locked for follow. No fill succeeds between
// a fork's copy and its report, so the pages that are unmarked now were so in the copy. It needs s.mu locked.
func (s *space) followFork(fd uffd) error {
	private := s.private.clone()
	private.settled = s.private.unmarked.clone()
	s.private.shareWith(private)
	child := &space{private: private, fd: fd, pagemap: -1, shuffled: s.shuffled}
	child.inherited = s.commonSets()
	s.countFork(child)
	child.unsure.Store(true)
	child.mu.Lock()
	err := s.pager.tree.adopt(child)
	if i := slices.IndexFunc(s.births, (*birth).isUnread); i >= 0 {
		s.births[i].child, child.shuffled = child, true
		return err
	}
	b := s.newBirth(nil)
	if b.child = child; err != nil || s.isQuiet() {
		return err
	} else if !s.private.mayHaveMarkers(allPages) {
		child.shuffled = true
		return nil
	}
	unread, err := s.unreadCalls()
	b.awaited = sourcesOf(unread.moves)
	child.shuffled = child.shuffled || len(b.awaited) > 0 || err != nil
	return err
}

// follow applies a message, and after a fork as many more as its child waits for. It needs s.mu locked.
func (s *space) follow(m message) error {
	err := s.apply(m)
	for {
		s.pager.fail(err) // before a child can be served
		s.births = slices.DeleteFunc(s.births, func(b *birth) bool {
			placed := !b.isUnread() && (len(b.awaited) == 0 || err != nil)
			if placed {
				s.pager.fail(b.place())
				b.child.mu.Unlock()
			}
			return placed
		})
		if !slices.ContainsFunc(s.births, func(b *birth) bool { return !b.isUnread() }) {
			return err
		}
		err = s.followNext()
	}
}

// followNext applies one more event. A thread that then goes on with no move read had moved memory that is not registered.
func (s *space) followNext() error {
	m, err := s.readEvent()
	if err == nil {
		err = s.apply(m)
	}
	if err != nil {
		return err
	}
	unread, err := s.unreadCalls()
	sources := sourcesOf(unread.moves)
	for _, b := range s.births {
		b.awaited = slices.DeleteFunc(b.awaited, func(r pageRange) bool { return !slices.Contains(sources, r) })
	}
	return cmp.Or(err, s.pager.ctx.Err())
}

// place gives the child its view.
func (b *birth) place() error {
	child := b.child
	if child.view = b.view; len(b.moves) == 0 {
		return nil
	} else if err := child.findProcess(); err != nil {
		return err
	}
	markers := make([]gapList, len(b.moves))
	for i, m := range b.moves {
		runs, err := scanPages(nil, child.pagemap, m.from, pageTracked|pageSwapped)
		if err != nil {
			return fmt.Errorf("look for a fork's markers: %w", err)
		}
		markers[i] = rangesOf(runs, pageRun.isTracked)
	}
	own, err := b.childsMove()
	if err != nil {
		return err
	}
	var made []move
	for i, m := range b.moves {
		if own.event == eventRemap {
			markers[i] = markers[i].without(userPages(own.args[1], own.args[2]))
		}
		if len(markers[i]) == 0 || slices.ContainsFunc(b.earlier, func(o overtaken) bool { return o.source.Start == m.from.Start }) {
			made = append(made, m)
		}
	}
	for i := 0; i < len(made); i++ { // a move into another's room came after it
		for _, m := range b.moves {
			if m.from.overlaps(made[i].to) && !slices.ContainsFunc(made, func(o move) bool { return o.from == m.from }) {
				made = append(made, m)
			}
		}
	}
	for _, m := range made {
		child.view = child.without(m)
	}
	for _, m := range made {
		child.view = child.with(m)
	}
	return child.follow(own)
}

// childsMove accounts for what the child, which runs already, has done to its markers. If it has
// moved some to a place of the kernel's choice, this returns the event.
func (b *birth) childsMove() (message, error) {
	unread, err := b.child.unreadCalls()
	if err != nil {
		return message{}, err
	}
	for _, m := range b.moves {
		if slices.ContainsFunc(unread.replaced, m.from.overlaps) {
			return message{}, ErrLostTrack
		}
	}
	if !slices.ContainsFunc(unread.moves, func(m mover) bool { return !m.fixed }) {
		return message{}, nil
	}
	m, err := b.child.readEvent()
	if m.event != 0 && (m.event != eventRemap || len(unread.moves) > 1) { // it has several threads already
		b.child.pager.fail(ErrLostTrack)
		return message{}, b.child.follow(m) // a fork's descriptor must be kept
	}
	return m, err
}
