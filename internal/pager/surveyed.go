package pager

import (
	"maps"
	"math/bits"
	"slices"

	"tidewell/internal/image"
)

// A run of bulkPages that one survey saw is more often a buffer, or data being loaded, than what each
// request needs. It goes on trial within bulkCredit wakes, and as a whole, which takes few faults.
const bulkPages, bulkCredit = 32, 3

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
		for survey, spans := range sp.touched {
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
		if i >= len(spaces) || !spaces[i].Breadth.Broad {
			memories[i].Hot = surveyedWorkingSet(&memories[i], pages, creditFor(total))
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
