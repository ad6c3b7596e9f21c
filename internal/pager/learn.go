package pager

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewell/internal/image"
)

// A page joins the working set by faulting soon after a wake. Once it is installed in advance
// nothing shows whether it is still read, so now and then it goes on trial: it is read with the
// rest but held back, and a fault that costs no disk read proves it. Each proof puts the next
// trial further off. A page that goes unproven for long enough is forgotten.
const (
	learnFor    = 2 * time.Second
	maxHotPages = 8192
)

// record is what the working set remembers about a page.
type record struct {
	proofs uint8 // wakes in which it was seen in use
	credit uint8 // wakes until its next trial
	misses uint8 // wakes of this trial that did not use it
}

func recordOf(h image.HotPage) record { return record{h.Usage[0], h.Usage[1], h.Usage[2]} }

func (r record) encode() [8]byte { return [8]byte{r.proofs, r.credit, r.misses} }

func (r record) onTrial() bool { return r.credit == 0 }

// proven draws the credit, so that pages learned together do not go on trial together.
func (r record) proven() record {
	proofs := min(r.proofs+1, 4)
	most := [...]uint8{1: 4, 2: 16, 3: 48, 4: 128}[proofs]
	return record{proofs: proofs, credit: most/4 + rand.N(most-most/4)}
}

// unproven ages the record by one wake, and reports whether to keep it. A page that
// one request happened on goes quickly; one that has come back gets longer.
func (r record) unproven() (record, bool) {
	if !r.onTrial() {
		r.credit--
		return r, true
	}
	r.misses++
	if r.proofs <= 1 {
		return r, r.misses < 6
	}
	return r, r.misses < 24
}

// usage is what this wake has shown about a store's pages.
type usage struct {
	mu      sync.Mutex
	faulted map[uint64]bool
	trial   map[uint64][]byte
}

func (u *usage) note(r pageRange) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.faulted == nil {
		u.faulted = map[uint64]bool{}
	}
	for page := r.Start; page < r.End && len(u.faulted) < maxHotPages; page++ {
		u.faulted[page] = true
	}
}

func (u *usage) putOnTrial(first uint64, content []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.trial == nil {
		u.trial = map[uint64][]byte{}
	}
	for page := range slices.Chunk(content, pageSize) {
		u.trial[first] = page
		first++
	}
}

// onTrial returns the content of a page that was held back, or nil.
func (u *usage) onTrial(page uint64) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.trial[page]
}

// Resumed says that the tree runs. Faults of the next moments shape the next working set.
func (p *Pager) Resumed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.learnTimer == nil {
		p.learnTimer = time.AfterFunc(learnFor, p.stopLearning)
	}
}

func (p *Pager) stopLearning() {
	p.learning.Store(false)
	endTrials := func(u *usage) {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.trial = nil
	}
	for _, o := range p.originals {
		endTrials(o.store.usage)
	}
	for _, o := range p.objects {
		endTrials(o.usage)
	}
}

// nextWorkingSet returns the working set of next, which was restored as old.
func nextWorkingSet(old *store, next *image.Memory) []image.HotPage {
	old.usage.mu.Lock()
	faulted := maps.Clone(old.usage.faulted)
	old.usage.mu.Unlock()
	var hot []image.HotPage
	add := func(page uint64, r record) {
		e, _ := next.At(page)
		hot = append(hot, image.HotPage{Page: page, ID: e.ID, Usage: r.encode()})
	}
	for _, h := range old.Hot {
		r := recordOf(h)
		now, stored := next.At(h.Page)
		rewritten := stored && now.ID != h.ID && !r.onTrial()
		if faulted[h.Page] || rewritten {
			add(h.Page, r.proven())
		} else if r, keep := r.unproven(); keep && (stored || h.ID == 0) {
			add(h.Page, r)
		}
		delete(faulted, h.Page)
	}
	for page := range faulted {
		add(page, record{}.proven())
	}
	slices.SortFunc(hot, func(a, b image.HotPage) int { return cmp.Compare(a.Page, b.Page) })
	return hot
}

// capWorkingSet drops the least proven pages beyond maxHotPages.
func capWorkingSet(memories []image.Memory) {
	worth := func(h image.HotPage) int { r := recordOf(h); return 32*int(r.proofs) - int(r.misses) }
	var all []int
	for _, m := range memories {
		for _, h := range m.Hot {
			all = append(all, worth(h))
		}
	}
	excess := len(all) - maxHotPages
	if excess <= 0 {
		return
	}
	slices.Sort(all)
	bar := all[excess-1]
	dropAtBar := excess - slices.Index(all, bar)
	for i := range memories {
		memories[i].Hot = slices.DeleteFunc(memories[i].Hot, func(h image.HotPage) bool {
			if worth(h) == bar && dropAtBar > 0 {
				dropAtBar--
				return true
			}
			return worth(h) < bar
		})
	}
}
