package pager

import (
	"maps"
	"math/bits"
	"slices"

	"tidewell/internal/image"
)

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
	once := lesson{firstCredit: creditFor(total)}
	for i, pages := range seen {
		if i < len(spaces) && spaces[i].Breadth.Broad {
			continue
		}
		for _, page := range slices.Sorted(maps.Keys(pages)) {
			r := once.firstSighting(true)
			if bits.OnesCount8(pages[page]) > 1 {
				r = r.proven()
			}
			memories[i].Hot = append(memories[i].Hot, r.hotPage(page, &memories[i]))
		}
	}
}
