package pager

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

// Forks share the pages that neither has written to, but the pager can only give each a copy. The tenant
// did not ask for those, so its memory limit grows by what they take.

const (
	// MostCopies is how many times its memory limit a tree may take in copies. The node must have room for them.
	MostCopies = 5
	// reckonings is how often the copies are counted while the memory limit's worth of pages comes in.
	reckonings = 128
	// reviewEvery is how often they are counted while there are any, since no event tells of an exit.
	reviewEvery = 2 * time.Second
)

// copies keeps the memory limit ahead of the pages that a tree holds more than once.
type copies struct {
	installed, reckonAt atomic.Int64 // in pages
	underWay            atomic.Int64 // pages that room was made for, and that no store shows yet

	mu       sync.Mutex // guards the fields below
	allowed  int64      // in pages
	recent   int64      // the most that was wanted since the last review
	reviewed bool
	found    bool // the originals' common pages are known
}

// withRoom runs install, which brings in that many private pages. No space may be locked.
func (t *tree) withRoom(pages int, install func() error) error {
	t.copies.underWay.Add(int64(pages))
	defer t.copies.underWay.Add(-int64(pages))
	if err := t.makeRoom(pages); err != nil {
		return err
	}
	return install()
}

func (t *tree) makeRoom(pages int) error {
	p, c := t.pager, &t.copies
	limit := p.opts.MemoryBytes / pageSize
	step := limit / reckonings
	if p.opts.Allow == nil || limit == 0 || c.installed.Add(int64(pages)) < c.reckonAt.Load()+step || !t.hasSeveral.Load() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	installed := c.installed.Load()
	if installed < c.reckonAt.Load()+step {
		return nil
	}
	defer c.reckonAt.Store(installed)
	t.findCommon()
	wanted := t.wantedPages()
	if c.recent = max(c.recent, wanted); wanted <= c.allowed {
		return nil
	}
	if c.allowed = wanted; !c.reviewed {
		c.reviewed = true
		p.tasks.Go(func() {
			for wait.For(p.ctx, wait.Beat(reviewEvery)) {
				p.fail(t.review())
			}
		})
	}
	return p.opts.Allow(wanted * pageSize)
}

// review takes back the room that no copy has needed since the last review. A process needs a moment to free its pages.
func (t *tree) review() error {
	c := &t.copies
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted := t.wantedPages()
	needed := max(c.recent, wanted)
	if c.recent = wanted; needed >= c.allowed {
		return nil
	}
	c.allowed = needed
	if err := t.pager.opts.Allow(needed * pageSize); err != nil {
		return fmt.Errorf("%w: %w", ErrOverLimit, err)
	}
	return nil
}

// wantedPages returns the room that the copies need. No space may be locked.
func (t *tree) wantedPages() int64 {
	underWay := t.copies.underWay.Load() // first, so that pages that land meanwhile are not missed
	sets := map[int32]int64{}            // by the space that they were loaded into
	for _, s := range t.list() {
		s.mu.RLock()
		if held := s.commonSets(); len(held) > 0 && !s.goneLocked() {
			for serial, pages := range held {
				sets[serial] = max(sets[serial], pages)
			}
		}
		s.mu.RUnlock()
	}
	var all, most int64
	for _, pages := range sets {
		all, most = all+pages, max(most, pages)
	}
	if all == most {
		return 0
	}
	// The largest set stands for the one copy that is the tenant's. Two steps cover what comes before the next reckoning.
	limit := t.pager.opts.MemoryBytes / pageSize
	return min(all-most+underWay+2*(limit/reckonings), MostCopies*limit)
}

// heldCopies are the common pages that a space has, and its store does not show.
type heldCopies struct {
	inherited map[int32]int64 // from its ancestors, which may exit; it is never changed
	voided    int64           // by a move
}

// commonSets returns how many common pages s has, by the serial of the space that they were loaded into. It needs s.mu.
func (s *space) commonSets() map[int32]int64 {
	sets := map[int32]int64{}
	maps.Copy(sets, s.inherited)
	if own := s.private.commonPagesLoaded() + s.voided; own > 0 {
		sets[s.serial] = own
	}
	return sets
}

// findCommon marks, once, the pages that have the same block at the same address in two of the originals.
// Those that a heir inherits, which alone count as loaded so far, are its parent's and no copies. It needs copies.mu.
func (t *tree) findCommon() {
	if t.copies.found || len(t.pager.originals) < 2 {
		return
	}
	t.copies.found = true
	type run struct {
		store *store
		shift uint64 // from page to block
		pageRange
	}
	var runs []run
	for i, o := range t.pager.originals {
		st := t.pager.stores[i]
		own := st.within(allPages)
		if o.inherits {
			own = st.outside(st.unmarked, allPages)
		}
		for e := range own {
			runs = append(runs, run{st, uint64(e.ID) - e.Page, between(e.Page, e.End())})
		}
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Or(cmp.Compare(a.shift, b.shift), cmp.Compare(a.Start, b.Start)) })
	var furthest run
	for _, r := range runs {
		if both, ok := r.intersect(furthest.pageRange); ok && r.shift == furthest.shift {
			for _, st := range []*store{r.store, furthest.store} {
				e, _ := st.At(both.Start)
				st.common.add(e.Ordinal, uint32(both.count()))
			}
		}
		if r.shift != furthest.shift || r.End > furthest.End {
			furthest = r
		}
	}
}

// shareWith notes that s and its new fork will each load what has not come in.
func (s *store) shareWith(fork *store) {
	for i := range s.common {
		absent := ^s.unmarked[i].Load()
		s.common[i].Or(absent)
		fork.common[i].Store(absent)
	}
}

func (s *store) commonPagesLoaded() (pages int64) {
	for i := range s.common {
		pages += int64(bits.OnesCount64(s.common[i].Load() & s.unmarked[i].Load() &^ s.void[i].Load()))
	}
	return pages
}

func (s *store) commonPagesLoadedAt(r pageRange) (pages int64) {
	for e := range s.outside(s.void, r) {
		for i := e.Ordinal; i < e.Ordinal+e.Count; i++ {
			if s.common.has(i) && s.unmarked.has(i) {
				pages++
			}
		}
	}
	return pages
}

// Bytes returns how much private memory the processes have, with what they share counted for each.
func (p *Plan) Bytes() (bytes int64) {
	for _, sp := range p.spaces {
		for _, piece := range sp.pieces {
			bytes += int64(piece.count()) * pageSize
		}
	}
	return bytes
}
