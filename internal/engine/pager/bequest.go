package pager

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

// A server's workers share most of their pages with the process that forked them. In a tree that is loaded whole, that
// parent is loaded before it forks again, so they share those as before. Each heir drops the pages that are not its own,
// and gets the rest like any process. See journal/design/whole-restores.md.

// leastInheritedPages save more than the wait for the parent costs. Tests lower it.
var leastInheritedPages = 8 << 20 / pageSize

// leastInheritedRun pages are dearer to copy than the call that drops those after them.
const leastInheritedRun = 2

// bequest is what one space passes on to its forks.
type bequest struct {
	parent int
	shared map[int]gapList // by heir: the pages that are the parent's too
	pages  int             // of all heirs

	planned chan struct{} // closed by PlanBequest
	wants   []image.Want  // what the parent gets before it forks

	opened, loaded chan struct{} // closed by Bequeath, and by the load
	fd             uffd          // set before opened is closed
}

// findBequest returns the largest, or nil.
func (p *Pager) findBequest() (best *bequest) {
	var heirs []int
	for i, parent := range p.stores[:len(p.originals)] {
		if slices.Contains(heirs, i) || parent.Pages() < leastInheritedPages {
			continue
		}
		b := &bequest{parent: i, shared: map[int]gapList{}, planned: make(chan struct{}), opened: make(chan struct{}), loaded: make(chan struct{})}
		for j := i + 1; j < len(p.originals); j++ {
			if shared := sameBlocks(parent.Memory, p.stores[j].Memory); shared.count() >= leastInheritedPages {
				b.shared[j], b.pages, heirs = shared, b.pages+shared.count(), append(heirs, j)
			}
		}
		if b.pages > 0 && (best == nil || b.pages > best.pages) {
			best = b
		}
	}
	return best
}

// sameBlocks returns the pages at which two memories have the same block.
func sameBlocks(m, other *image.Memory) (same gapList) {
	for a, b := m.Extents, other.Extents; len(a) > 0 && len(b) > 0; {
		if both, ok := between(a[0].Page, a[0].End()).intersect(between(b[0].Page, b[0].End())); ok && uint64(a[0].ID)-a[0].Page == uint64(b[0].ID)-b[0].Page {
			same = appendRange(same, both)
		}
		if a[0].End() < b[0].End() {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return slices.DeleteFunc(same, func(r pageRange) bool { return r.count() < leastInheritedRun })
}

func (g gapList) count() (pages int) {
	for _, r := range g {
		pages += int(r.count())
	}
	return pages
}

// common returns the pages that both lists have.
func (g gapList) common(other gapList) (both gapList) {
	for _, r := range other {
		both = slices.AppendSeq(both, g.within(r))
	}
	return both
}

// Heirs returns a space, and those that would gain from being forked once it is loaded. There may be none. It follows PlanMarkers.
func (p *Pager) Heirs() (parent int, heirs []int) {
	b, watches := p.bequest, p.Watches()
	for i, w := range watches { // an event would hold a heir that drops pages
		if b != nil && b.shared[i] != nil && (w.Features|watches[b.parent].Features)&changeEvents == 0 {
			parent, heirs = b.parent, append(heirs, i)
		}
	}
	return parent, heirs
}

// Inheritance is what a space has when the forks are done. It write-protects Given, then drops Foreign, and only then is attached.
type Inheritance struct{ Given, Foreign []Span }

// PlanBequest follows Heirs, always. It takes the Private areas that the parent and some heirs have from before the forks, or nothing.
func (p *Pager) PlanBequest(areas map[int][]Span) (map[int]Inheritance, error) {
	b, got := p.bequest, map[int]Inheritance{}
	if b == nil {
		return nil, nil
	}
	var given gapList
	copies := b.pages
	for _, r := range rangesAt(areas[b.parent]) {
		given = slices.AppendSeq(given, p.stores[b.parent].pendingRuns(r))
		b.wants = p.stores[b.parent].appendWants(b.wants, r, b.parent)
	}
	for i, spans := range areas {
		has, st := given.common(rangesAt(spans)), p.stores[i]
		kept, foreign := has, gapList{}
		if i != b.parent {
			kept, p.originals[i].inherits = has.common(b.shared[i]), true
			copies -= kept.count()
		}
		for _, r := range has {
			foreign = slices.AppendSeq(foreign, kept.outside(r))
		}
		for _, r := range kept {
			for e := range st.within(r) {
				st.noteLoaded(e.Ordinal, e.Count)
			}
		}
		got[i] = Inheritance{spansAt(has), spansAt(foreign)}
	}
	if err := p.bookCopies(copies); err != nil {
		return nil, err
	}
	close(b.planned)
	return got, nil
}

func rangesAt(spans []Span) (ranges gapList) {
	for _, s := range spans {
		ranges = appendRange(ranges, pagesOf(s.Start, s.End))
	}
	return ranges
}

func spansAt(ranges gapList) (spans []Span) {
	for _, r := range ranges {
		spans = append(spans, Span{r.Start * pageSize, r.End * pageSize})
	}
	return spans
}

// Bequeath takes over a userfaultfd without events, under which the parent has those areas. It returns once they are loaded.
func (p *Pager) Bequeath(fd int) error {
	defer unix.Close(fd)
	b := p.bequest
	b.fd = uffd(fd)
	close(b.opened)
	<-b.loaded
	return context.Cause(p.ctx)
}

// loadBequest reads on while the parent is being made. Nothing else can touch its memory yet.
func (p *Pager) loadBequest(booking *pace.Booking) {
	b := p.bequest
	defer close(b.loaded)
	var meanwhile sync.WaitGroup
	defer meanwhile.Wait()
	meanwhile.Go(func() { // before the heirs load pages of their own
		p.tree.copies.mu.Lock()
		defer p.tree.copies.mu.Unlock()
		p.tree.findCommon()
	})
	p.fail(p.loadWhole(b.wants, func(_ int, page uint64, content []byte) error {
		select {
		case <-b.opened:
		case <-p.ctx.Done():
			return context.Cause(p.ctx)
		}
		defer booking.Took(len(content))
		return persist(p.ctx, func() error {
			for len(content) > 0 {
				done, errno := b.fd.copy(page, content, 0)
				if errno != 0 {
					return fillError(errno)
				}
				page, content = page+done, content[done*pageSize:]
			}
			return nil
		})
	}))
}
