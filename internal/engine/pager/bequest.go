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

// A parent is idle if a heir's working set is idleShare times as large as its own.
const idleShare = 4

// bequest is what one space passes on to its forks.
type bequest struct {
	parent int
	shared map[int]gapList // by heir: the pages that are the parent's too
	pages  int             // of all heirs
	// spared are the pages that an idle parent is left to fault for: no heir shares them, and it has not been seen to use them.
	spared gapList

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
	if best != nil && !p.opts.Eager {
		best.spared = p.sparedOf(best)
	}
	return best
}

// sparedOf returns nothing unless the parent leaves the work to its heirs, and has drifted far from them.
func (p *Pager) sparedOf(b *bequest) (spared gapList) {
	parent, busiest := p.stores[b.parent], 0
	for heir := range b.shared {
		busiest = max(busiest, len(p.stores[heir].Hot))
	}
	if len(parent.Hot)*idleShare >= busiest {
		return nil
	}
	spared = slices.Collect(parent.pendingRuns(allPages))
	for _, shared := range b.shared {
		spared = spared.minus(shared)
	}
	var used gapList
	for _, h := range parent.Hot {
		used = appendRange(used, onePage(h.Page))
	}
	if spared = spared.minus(used); spared.count() < leastInheritedPages {
		return nil
	}
	return spared
}

// sparedIn returns the pages of a memory that a whole load leaves pending.
func (p *Pager) sparedIn(memory int) gapList {
	if b := p.bequest; b != nil && b.parent == memory {
		return b.spared
	}
	return nil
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

// minus returns the pages that the other list lacks.
func (g gapList) minus(other gapList) (rest gapList) {
	for _, r := range g {
		rest = slices.AppendSeq(rest, other.outside(r))
	}
	return rest
}

// Heirs returns a space, and those that would gain from being forked once it is loaded. There may be none. It follows PlanMarkers.
func (p *Pager) Heirs() (parent int, heirs []int) {
	b := p.bequest
	for i := range p.originals { // an event would hold a heir that drops pages
		if b != nil && b.shared[i] != nil && (p.watchOfWhole(i).Features|p.watchOfWhole(b.parent).Features)&changeEvents == 0 {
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
	}
	loaded, parent := given.minus(b.spared), p.originals[b.parent]
	for _, r := range loaded {
		b.wants = p.stores[b.parent].appendWants(b.wants, r, b.parent)
	}
	parent.toMark = gapList(parent.toMark).minus(given) // protecting them marks those that are spared
	for i, spans := range areas {
		has, st := given.common(rangesAt(spans)), p.stores[i]
		kept, foreign := loaded, gapList{}
		if i != b.parent {
			kept, p.originals[i].inherits = has.common(b.shared[i]), true
			foreign, copies = has.minus(kept), copies-kept.count()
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
