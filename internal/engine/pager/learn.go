package pager

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"tidewell/internal/engine/image"
)

// A page of the working set is in one of four tiers:
//
//	ahead       copied in before the tree runs; nothing then shows whether it is still read
//	behind      copied in just after those, while the tree runs: a later request wanted it
//	on trial    read with those but held back, so a fault that needs no disk proves it
//	remembered  only listed, so that its next fault is known to be a repeat
//
// A proof buys a number of wakes as an installed page, ahead or behind. Then the page sinks
// through the tiers until it is proven again, or forgotten.
const (
	maxHotPages        = 12288 // installed or on trial
	maxRememberedPages = 8192
	maxSeedPages       = 4096

	// trialsPerWake is about how many faults a wake spends on pages that were learned together.
	trialsPerWake = 48
	// youngWakes is for how many wakes a tree's faults are taken to be mostly on pages that it will
	// want again. After them, a page that one request happened on is never installed.
	youngWakes = 3
)

// record is what the working set knows about a page. The zero record is a guess that gets one trial.
type record struct {
	proofs uint8 // wakes in which it was seen in use
	credit uint8 // wakes left as an installed page
	misses uint8 // wakes since then
	// writes is 1 if the last wake wrote to it. After two in a row it counts down
	// the wakes in which the page goes in unprotected, which spares a fault on the write.
	writes uint8
	behind bool
}

// stages says, by proofs, after how many misses a page's trial ends, and after how many it is forgotten.
var stages = [...]struct{ trial, memory uint8 }{{1, 1}, {3, 16}, {6, 32}, {12, 32}}

func recordOf(h image.HotPage) record {
	return record{proofs: min(h.Usage[0], uint8(len(stages)-1)), credit: h.Usage[1], misses: h.Usage[2], writes: h.Usage[3], behind: h.Later}
}

func (r record) hotPage(page uint64, m *image.Memory) image.HotPage {
	h := image.HotPage{Page: page, Later: r.credit == 0 || r.behind, Usage: [7]byte{r.proofs, r.credit, r.misses, r.writes}}
	if e, stored := m.At(page); stored && r.misses < stages[r.proofs].trial {
		h.ID = e.ID
	}
	return h
}

func (r record) unprotected() bool { return r.credit > 0 && r.writes > 1 }

// proven draws the credit, so that pages proven together do not go on trial together.
func (r record) proven() record {
	if r.proofs <= 1 {
		return record{proofs: 2, credit: 8 + rand.N[uint8](24)}
	}
	return record{proofs: 3, credit: 32 + rand.N[uint8](96)}
}

// rewritten is proven, for an installed page that two wakes in a row wrote to.
func (r record) rewritten() record {
	r = r.proven()
	r.writes = 8 + rand.N[uint8](16)
	return r
}

// unproven ages the record by one wake, and reports whether to keep it.
func (r record) unproven() (record, bool) {
	r.writes = max(r.writes, 1) - 1
	if r.credit > 0 {
		r.credit--
		return r, true
	}
	r.misses++
	return r, r.misses < stages[r.proofs].memory
}

// lesson is what a save needs to know about the wake as a whole.
type lesson struct {
	// firstCredit is the most credit for a page seen once. It is 0 unless the tree is young.
	firstCredit uint8
	// calm is false if most of the memory was gone through, so that a write proves nothing.
	calm bool
}

func (p *Pager) lesson() lesson {
	l := lesson{calm: !p.collected.Load()}
	// If a collection has buried the requests' faults, a trial must tell them apart.
	switch {
	case l.calm && p.untaught:
		l.firstCredit = creditFor(int(p.watch.early.Load()))
	case l.calm && p.layout.Wakes < youngWakes:
		l.firstCredit = 6
	}
	return l
}

// creditFor returns over how many wakes to spread the trials of pages that were learned together.
func creditFor(pages int) uint8 { return uint8(min(max(pages/trialsPerWake, 4), 64)) }

func (l lesson) firstSighting(early bool) record {
	switch {
	case l.firstCredit > 0 && early:
		return record{proofs: 1, credit: 1 + rand.N(l.firstCredit)}
	case l.firstCredit > 0:
		return record{proofs: 1, credit: 1 + rand.N(min(l.firstCredit, 6)), behind: true}
	case early:
		return record{proofs: 1}
	}
	// The traffic after the first answer must repeat itself soon to count.
	return record{proofs: 1, misses: stages[1].memory - 2}
}

// nextWorkingSet returns the working set of next, which was restored as old.
func (l lesson) nextWorkingSet(old *store, next *image.Memory) []image.HotPage {
	old.usage.mu.Lock()
	faulted := maps.Clone(old.usage.faulted)
	old.usage.mu.Unlock()
	var hot []image.HotPage
	for _, h := range old.Hot {
		r := recordOf(h)
		if r.proofs == 0 {
			continue
		}
		early, seen := faulted[h.Page]
		delete(faulted, h.Page)
		now, stored := next.At(h.Page)
		keep, written := true, l.calm && !r.unprotected() && stored && h.ID != 0 && now.ID != h.ID
		behind := seen && !early || !seen && r.behind
		switch {
		case written && r.writes > 0:
			r = r.rewritten()
		case seen:
			r = r.proven()
		default:
			r, keep = r.unproven()
			keep = keep && (stored || h.ID == 0)
		}
		if r.behind = behind; written {
			r.writes = max(r.writes, 1)
		}
		if keep {
			hot = append(hot, r.hotPage(h.Page, next))
		}
	}
	for page, early := range faulted {
		hot = append(hot, l.firstSighting(early).hotPage(page, next))
	}
	slices.SortFunc(hot, func(a, b image.HotPage) int { return cmp.Compare(a.Page, b.Page) })
	return hot
}
