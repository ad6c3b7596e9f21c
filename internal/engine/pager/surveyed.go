package pager

import (
	"cmp"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"

	"tidewell/internal/engine/image"
)

// Surveyed is what a process was seen to touch between its boot and its first sleep.
type Surveyed struct {
	Used     [][]Span // by requests, for each of at most 8 surveys
	Borrowed []Span   // by the requests of its fellow workers
	Stirred  []Span   // by its idle work, such as a collection, which the next request may have to finish
	Broad    bool     // some requests, its own or theirs, used too much to list
}

// Span is a range of addresses.
type Span struct{ Start, End uint64 }

// A run of bulkPages that one survey saw is more often a buffer, or data being loaded, than what each
// request needs. It goes on trial within bulkCredit wakes, and as a whole, which takes few faults.
const bulkPages, bulkCredit = 32, 3

// sharedCredit is short, because a fault on shared memory marks the 15 pages around it as well.
const sharedCredit = 8

// surveyedCredit is the longest that a page is installed on the word of one survey.
const surveyedCredit = 32

// addSurveyed starts the working set of a tree that has never slept with the pages that it was seen to use.
func (p *Plan) addSurveyed(memories []image.Memory, spaces []spaceLayout) {
	seen := make([]map[uint64]uint8, len(memories)) // for each page, a bit for each survey that saw it
	for i := range seen {
		seen[i] = map[uint64]uint8{}
	}
	note := func(memory int, r pageRange, survey int) {
		for e := range (&store{Memory: &memories[memory]}).within(r) {
			for page := e.Page; page < e.End(); page++ {
				seen[memory][page] |= 1 << survey
			}
		}
	}
	for i, sp := range p.spaces {
		for survey, spans := range sp.surveyed.Used {
			for _, span := range spans {
				r := pagesOf(span.Start, span.End)
				note(i, r, survey)
				for _, m := range mappingsWithin(spaces[i].Mappings, r) {
					note(len(spaces)+m.Object, m.objectPages(), survey)
				}
			}
		}
	}
	total := 0
	for _, pages := range seen {
		total += len(pages)
	}
	for i, pages := range seen {
		if m := &memories[i]; i >= len(spaces) {
			for _, page := range slices.Sorted(maps.Keys(pages)) {
				m.Hot = append(m.Hot, lesson{firstCredit: sharedCredit}.firstSighting(true).hotPage(page, m))
			}
		} else {
			m.Hot = surveyedWorkingSet(m, pages, min(creditFor(total), surveyedCredit))
			p.spaces[i].surveyed.addBorrowed(m)
		}
	}
}

func surveyedWorkingSet(m *image.Memory, seen map[uint64]uint8, credit uint8) (hot []image.HotPage) {
	var runs []pageRange
	for _, page := range slices.Sorted(maps.Keys(seen)) {
		runs = appendRange(runs, onePage(page))
	}
	for _, run := range runs {
		scattered, whole := lesson{firstCredit: credit}, lesson{firstCredit: bulkCredit}.firstSighting(true)
		whole.misses = 1
		for page := run.Start; page < run.End; page++ {
			r := scattered.firstSighting(true)
			if bits.OnesCount8(seen[page]) > 1 {
				r = r.proven()
			} else if run.count() >= bulkPages {
				r = whole
			}
			hot = append(hot, r.hotPage(page, m))
		}
	}
	return hot
}

// addBorrowed starts the pages with a miss, so that they go first when the working set is full.
func (s Surveyed) addBorrowed(m *image.Memory) {
	for _, span := range s.Borrowed {
		addGuesses(m, pagesOf(span.Start, span.End), record{proofs: 1, credit: 1 + rand.N[uint8](surveyedCredit), misses: 1})
	}
	sortGuesses(m)
}

// addStirred has the first wake install the pages, and the second try them.
func (s Surveyed) addStirred(m *image.Memory) {
	for _, span := range s.Stirred {
		addGuesses(m, pagesOf(span.Start, span.End), record{proofs: 1, credit: 1, misses: stages[1].trial - 1})
	}
	sortGuesses(m)
}

// addGuesses appends the stored pages of r to the working set. sortGuesses must follow.
func addGuesses(m *image.Memory, r pageRange, guess record) {
	for e := range (&store{Memory: m}).within(r) {
		for page := e.Page; page < e.End(); page++ {
			m.Hot = append(m.Hot, guess.hotPage(page, m))
		}
	}
}

// sortGuesses keeps the earliest record of each page.
func sortGuesses(m *image.Memory) {
	slices.SortStableFunc(m.Hot, func(a, b image.HotPage) int { return cmp.Compare(a.Page, b.Page) })
	m.Hot = slices.CompactFunc(m.Hot, func(a, b image.HotPage) bool { return a.Page == b.Page })
}
