package pager

import (
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/engine/proc"
	"tidewell/internal/failpoint"
	"tidewell/internal/pace"
	"tidewell/internal/wait"
)

// A fault costs as much as a few hundred KB of a stream. So a tree is loaded whole before it runs
// if that costs less than its faults are expected to. Nothing of it is pending then, so it has no markers, and the kernel
// serves its new pages and its calls alone. Its userfaultfd only notes writes. See journal/design/whole-restores.md.

// ErrNotWhole means that a whole load met damage, or is larger than it seemed. A tree that is paged may never need those pages.
var ErrNotWhole = errors.New("it cannot be loaded whole")

// mostHealed is how many damaged pages a whole load fetches, at about half a millisecond each, before it gives way to paging.
const mostHealed = 256

const (
	// Until wakes have shown more, paging is guessed to cost one part in so many of Options.WholeWithin.
	guessesInWithin = 4
	// leastWithin lets a server's load queue behind that of its own app.
	leastWithin = 100 * time.Millisecond
	// A tree of smallBytes takes less of a capped disk's allowance than its few dozen faults, each of which waits
	// in its queue. A disk that needs over smallWithin for them is failing. See journal/design/capped-disks.md.
	smallBytes, smallWithin = 5 << 20, 250 * time.Millisecond
)

// overwrite replaces the zeros that a page gets if it is read from outside before it is loaded, as ps reads a process's arguments.
func (s *space) overwrite(page uint64, content []byte) error {
	memory, err := os.OpenFile(proc.Path(s.pid, "mem"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	_, err = memory.WriteAt(content, int64(page*pageSize))
	return err
}

func (s *store) pendingIn(r pageRange) (pages int) {
	for e := range s.pending(r) {
		pages += int(e.Count)
	}
	return pages
}

func (p *Pager) sizeOf(pages int) pace.LoadSize {
	return pace.LoadSize{DiskBytes: p.image.DiskBytes(pages), MemoryBytes: int64(pages) * pageSize}
}

// isWhole reports whether the tree's private memory is loaded before it runs.
func (p *Pager) isWhole() bool { return p.wholeMemories > 0 }

// isLoadingWhole needs a space's lock, which keeps the tree from running until the caller has acted on the answer.
func (p *Pager) isLoadingWhole() bool { return p.isWhole() && !wait.Closed(p.mayRun) }

// startWhole loads the tree whole if it may.
func (p *Pager) startWhole() {
	if p.opts.WholeWithin == 0 && !p.opts.Eager {
		return
	}
	bequest := p.findBequest()
	booking, size, memories := p.bookWhole(bequest)
	if memories == 0 {
		return
	}
	p.wholeMemories, p.workingSetBytes, p.bequest = memories, size.MemoryBytes, bequest
	p.opts.LoadShared = p.opts.LoadShared || memories == len(p.stores)
	p.beforeRunning(func() error {
		defer booking.End()
		if bequest != nil {
			if err := wait.On(p.ctx, bequest.planned); err != nil {
				return err
			}
			p.loadBequest(booking)
		}
		return p.loadWhole(p.wantsOf(memories), func(target int, page uint64, content []byte) error {
			mode := uint64(copyProtected)
			if target < 0 {
				target, mode = ^target, 0
			}
			defer failpoint.Hit("pager.loading")
			defer booking.Took(len(content))
			return p.installHot(mode, target, page, content)
		})
	})
}

// loadWhole loads pages that the tree waits for, though it may never need them.
func (p *Pager) loadWhole(wants []image.Want, put image.Put) error {
	err := p.image.Load(p.ctx, pace.WorkingSet, wants, func(target int, page uint64, content []byte) error {
		if p.image.Healed() > mostHealed && !p.opts.Eager {
			return fmt.Errorf("%w: over %d of its pages are damaged", image.ErrUnusable, mostHealed)
		}
		return put(target, page, content)
	})
	if errors.Is(err, image.ErrUnusable) && !p.opts.Eager {
		return fmt.Errorf("%w: %w", ErrNotWhole, err)
	}
	return err
}

// bookWhole returns how many of the first memories are to be loaded. Shared memory that may be paged is left out if it must.
func (p *Pager) bookWhole(bequest *bequest) (_ *pace.Booking, size pace.LoadSize, memories int) {
	choices := []int{len(p.stores)}
	if p.hasLazyShared() {
		choices = append(choices, len(p.originals))
	}
	for _, memories := range choices {
		pages := 0
		for _, st := range p.stores[:memories] {
			pages += st.Pages()
		}
		if bequest != nil {
			pages -= bequest.pages
		}
		if size = p.sizeOf(pages); p.opts.Eager {
			return p.opts.Pace.BookLoad(size), size, memories
		}
		// An image may have more than the limit, which does not see the pages that have not come in.
		if p.opts.MemoryBytes > 0 && size.MemoryBytes > p.opts.MemoryBytes*3/4 {
			continue
		}
		if booking, ok := p.opts.Pace.TryLoad(p.opts.Stack, size, p.limitsOfWhole(size, bequest)); ok {
			return booking, size, memories
		}
	}
	return nil, size, 0
}

// bookCopies books pages that were expected to be inherited, and are not.
func (p *Pager) bookCopies(pages int) error {
	if pages < leastInheritedPages || p.opts.Eager {
		return nil
	}
	size := pace.LoadSize{MemoryBytes: int64(pages) * pageSize}
	limits := p.limitsOfWhole(p.sizeOf(int(p.workingSetBytes/pageSize)+pages), p.bequest)
	limits.Saves = math.MaxInt64 // paging would now have to start over
	booking, ok := p.opts.Pace.TryLoad(p.opts.Stack, size, limits)
	if !ok {
		return fmt.Errorf("%w: its forks need %d MB of copies", ErrNotWhole, size.MemoryBytes>>20)
	}
	p.tasks.Go(func() {
		defer booking.End()
		_ = wait.On(p.ctx, p.mayRun)
	})
	return nil
}

// limitsOfWhole returns what a whole load of that size may take.
func (p *Pager) limitsOfWhole(size pace.LoadSize, bequest *bequest) pace.LoadLimits {
	awaited := 0
	for _, st := range p.stores[:len(p.originals)] {
		awaited += awaitedPages(st.Memory)
	}
	if 2*int64(awaited)*pageSize >= size.MemoryBytes { // its working sets alone would take half as long
		return pace.LoadLimits{Within: math.MaxInt64, Saves: math.MaxInt64}
	}
	if prices := p.opts.Pace.Prices(); bequest == nil && prices.Capped {
		if size.DiskBytes <= smallBytes && prices.StreamMB*time.Duration(size.DiskBytes>>10)/1024 <= smallWithin {
			return pace.LoadLimits{Within: math.MaxInt64, Saves: math.MaxInt64}
		}
		return pace.LoadLimits{}
	}
	within, guess := p.opts.WholeWithin, p.opts.WholeWithin/guessesInWithin
	if bequest != nil { // each worker would fault for its own copy
		within, guess = 2*within, guess*time.Duration(len(p.originals))
	}
	return pace.LoadLimits{Within: max(within, leastWithin), Saves: p.layout.Toll.Expected(guess, float64(size.DiskBytes)/float64(size.MemoryBytes))}
}

// passOn gives the next image's layout what the wakes have shown so far.
func (p *Pager) passOn(next *layout, afterNoise bool) {
	if afterNoise {
		next.Wakes, next.WholeWakes, next.Toll = p.layout.Wakes, p.layout.WholeWakes, p.layout.Toll
		return
	}
	next.Wakes, next.WholeWakes = p.layout.Wakes+1, p.layout.WholeWakes
	if p.isWhole() {
		next.WholeWakes++
		next.Toll = p.layout.Toll.AfterWhole()
	} else {
		next.Toll = p.layout.Toll.AfterPaged(p.watch.firstFaults.Load(), p.watch.firstBytes.Load())
	}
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
