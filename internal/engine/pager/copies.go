package pager

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// Forks share the pages that neither has written to, but the pager can only give each a copy. The tenant
// did not ask for those, so its memory limit grows by what they take.

const (
	// MostCopies is how many times its memory limit a tree may take in copies. The node must have room for them.
	MostCopies = 5
	// reckonings is how often the copies are counted while the memory limit's worth of pages comes in.
	reckonings = 128
)

// copies keeps the memory limit ahead of the pages that a tree holds more than once.
type copies struct {
	installed, reckonAt atomic.Int64 // in pages

	mu      sync.Mutex // guards the fields below
	allowed int64      // in pages; it never shrinks
	found   bool       // the originals' common pages are known
}

// makeRoom comes before that many private pages are installed. No space may be locked.
func (t *tree) makeRoom(pages int) error {
	p, c := t.pager, &t.copies
	limit := p.opts.MemoryBytes / pageSize
	step := limit / reckonings
	if p.opts.Allow == nil || limit == 0 || c.installed.Add(int64(pages)) < c.reckonAt.Load()+step {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	installed := c.installed.Load()
	if installed < c.reckonAt.Load()+step {
		return nil
	}
	defer c.reckonAt.Store(installed)
	if !c.found {
		c.found = true
		markCommon(p.stores[:len(p.originals)])
	}
	var all, most int64
	for _, s := range t.list() {
		if held := s.private.commonPagesLoaded(); held > 0 && !s.gone() {
			all, most = all+held, max(most, held)
		}
	}
	// The largest set stands for the one copy that is the tenant's. Two steps cover the pages on their way.
	wanted := min(all-most+2*step, MostCopies*limit)
	if all == most || wanted <= c.allowed {
		return nil
	}
	c.allowed = wanted
	return p.opts.Allow(wanted * pageSize)
}

// markCommon finds the pages that have the same block at the same address in two of the stores.
func markCommon(stores []*store) {
	type run struct {
		store *store
		shift uint64 // from page to block
		pageRange
	}
	var runs []run
	for _, st := range stores {
		for _, e := range st.Extents {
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

// Bytes returns how much private memory the processes have, with what they share counted for each.
func (p *Plan) Bytes() (bytes int64) {
	for _, sp := range p.spaces {
		for _, piece := range sp.pieces {
			bytes += int64(piece.count()) * pageSize
		}
	}
	return bytes
}
