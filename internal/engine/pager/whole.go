package pager

import (
	"errors"
	"fmt"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/pace"
)

// A fault costs as much as a few hundred KB of a stream. So a tree that the node can soon finish is loaded whole before
// it runs, whatever its request will touch. Nothing of it is pending then, so it has no markers, and the kernel
// serves its new pages and its calls alone. Its userfaultfd only notes writes. See journal/design/whole-restores.md.

// ErrNotWhole means that a whole load met a damaged page. A tree that is paged may never need that one.
var ErrNotWhole = errors.New("it cannot be loaded whole")

var errTouchedEarly = errors.New("a process touched its memory before that was loaded")

// sizeOf returns the size of a load of the stores' pending pages.
func (p *Pager) sizeOf(stores ...*store) pace.LoadSize {
	pages := 0
	for _, st := range stores {
		pages += st.pendingIn(allPages)
	}
	return p.sizeOfPages(pages)
}

func (s *store) pendingIn(r pageRange) (pages int) {
	for e := range s.pending(r) {
		pages += int(e.Count)
	}
	return pages
}

func (p *Pager) sizeOfPages(pages int) pace.LoadSize {
	return pace.LoadSize{DiskBytes: p.image.DiskBytes(pages), MemoryBytes: int64(pages) * pageSize}
}

// isWhole reports whether the tree's private memory is loaded before it runs.
func (p *Pager) isWhole() bool { return p.wholeMemories > 0 }

// startWhole loads the tree whole if it may.
func (p *Pager) startWhole() {
	booking, memories := p.bookWhole()
	if memories == 0 {
		return
	}
	p.wholeMemories, p.workingSetBytes = memories, p.sizeOf(p.stores[:memories]...).MemoryBytes
	p.opts.LoadShared = p.opts.LoadShared || memories == len(p.stores)
	p.beforeRunning(func() error {
		defer booking.End()
		err := p.image.Load(p.ctx, pace.WorkingSet, p.wantsOf(memories), func(target int, page uint64, content []byte) error {
			mode := uint64(copyProtected)
			if target < 0 {
				target, mode = ^target, 0
			}
			defer booking.Took(len(content))
			return p.installHot(mode, target, page, content)
		})
		if errors.Is(err, image.ErrUnusable) && !p.opts.Eager {
			return fmt.Errorf("%w: %w", ErrNotWhole, err)
		}
		return err
	})
}

func (p *Pager) bookWhole() (_ *pace.Booking, memories int) {
	if p.opts.Eager {
		return p.opts.Pace.BookLoad(p.sizeOf(p.stores...)), len(p.stores)
	}
	choices := []int{len(p.stores)}
	if p.hasLazyShared() {
		choices = append(choices, len(p.originals))
	}
	for _, memories := range choices {
		// An image may have more than the limit, which does not see the pages that have not come in.
		size := p.sizeOf(p.stores[:memories]...)
		if p.opts.WholeWithin == 0 || p.opts.MemoryBytes > 0 && size.MemoryBytes > p.opts.MemoryBytes*3/4 {
			continue
		}
		if booking, ok := p.opts.Pace.TryLoad(size, p.opts.WholeWithin); ok {
			return booking, memories
		}
	}
	return nil, 0
}

// wantsOf lists the pending pages of the first memories. The target is the memory, or its complement for pages that go in unprotected.
func (p *Pager) wantsOf(memories int) (wants []image.Want) {
	for i, st := range p.stores[:memories] {
		var unprotected gapList
		for _, h := range st.Hot {
			if policy.TreatmentOf(h) == policy.Unprotected {
				unprotected = appendRange(unprotected, onePage(h.Page))
			}
		}
		for r := range unprotected.outside(allPages) {
			wants = st.appendWants(wants, r, i)
		}
		for _, r := range unprotected {
			wants = st.appendWants(wants, r, ^i)
		}
	}
	return wants
}

func (s *store) appendWants(wants []image.Want, r pageRange, target int) []image.Want {
	for e := range s.pending(r) {
		wants = append(wants, image.Want{Extent: e, Target: target})
	}
	return wants
}

// Watch is what a restored process passes to UFFDIO_API, and to UFFDIO_REGISTER for its Private and Copied areas.
type Watch struct{ Features, Mode int }

// Watches returns that of each space. It follows PlanMarkers.
func (p *Pager) Watches() (watches []Watch) {
	for i, o := range p.originals {
		w, l := Watch{allFeatures, registerMissing | registerWrites}, &p.layout.Spaces[i]
		if p.isWhole() && len(o.bare)+len(l.Gaps) == 0 { // a gap must fault
			if w.Mode = registerWrites; len(l.Mappings) == 0 || !p.hasLazyShared() {
				w.Features &^= changeEvents
			}
		}
		watches = append(watches, w)
	}
	return watches
}
