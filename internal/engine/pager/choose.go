package pager

import (
	"cmp"
	"slices"

	"tidewell/internal/engine/image"
)

func (p *Plan) chooseWorkingSet(sources []source, memories []image.Memory, spaces []spaceLayout) {
	if p.prev == nil {
		p.addSurveyed(memories, spaces)
		p.guessBreadth(sources, memories, spaces)
		areas := make([][]pageRange, len(spaces))
		for i, sp := range p.spaces {
			if len(memories[i].Hot) == 0 {
				areas[i] = sp.areas
			}
			sp.surveyed.addStirred(&memories[i])
		}
		seedWorkingSet(memories, areas)
	} else {
		lesson := p.prev.lesson()
		for i, src := range sources {
			if src.old != nil {
				memories[i].Hot = lesson.nextWorkingSet(src.old, &memories[i])
			}
		}
		for i, b := range p.prev.broaden(sources[:len(spaces)], memories) {
			spaces[i].Breadth = b
		}
	}
	var ordinary, broad []*image.Memory
	for i := range memories {
		if i < len(spaces) && spaces[i].Breadth.Broad {
			broad = append(broad, &memories[i])
		} else {
			ordinary = append(ordinary, &memories[i])
		}
	}
	capWorkingSet(ordinary, hotPagesAllowed(memories[:len(spaces)]), maxRememberedPages)
	slices.Reverse(broad) // the first worker, which wakes wait for, loses its guesses last
	capWorkingSet(broad, maxBroadPages, maxBroadPages/4)
}

// seedWorkingSet guesses for a tree that has never slept. Small areas hold the stacks, the
// globals, the generated code and the runtime's own heap; the large ones hold data.
func seedWorkingSet(memories []image.Memory, areas [][]pageRange) {
	type candidate struct {
		memory int
		area   pageRange
		pages  int
	}
	var candidates []candidate
	for i := range areas {
		for _, r := range areas[i] {
			c := candidate{memory: i, area: r}
			for e := range (&store{Memory: &memories[i]}).within(r) {
				c.pages += int(e.Count)
			}
			candidates = append(candidates, c)
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.pages, b.pages) })
	room := maxSeedPages
	for _, c := range candidates {
		if room -= c.pages; room < 0 {
			break
		}
		addGuesses(&memories[c.memory], c.area, record{})
	}
	for i := range memories {
		sortGuesses(&memories[i])
	}
}

func capWorkingSet(memories []*image.Memory, mostHot, mostRemembered int) {
	dropLeastProven(memories, mostHot, func(h image.HotPage) bool { return h.ID != 0 || recordOf(h).credit > 0 })
	dropLeastProven(memories, mostRemembered, func(h image.HotPage) bool { return h.ID == 0 && recordOf(h).credit == 0 })
}

func dropLeastProven(memories []*image.Memory, most int, counts func(image.HotPage) bool) {
	worth := func(h image.HotPage) int { r := recordOf(h); return 64*int(r.proofs) - int(r.misses) }
	var all []int
	for _, m := range memories {
		for _, h := range m.Hot {
			if counts(h) {
				all = append(all, worth(h))
			}
		}
	}
	excess := len(all) - most
	if excess <= 0 {
		return
	}
	slices.Sort(all)
	bar := all[excess-1]
	dropAtBar := excess - slices.Index(all, bar)
	for i := range memories {
		memories[i].Hot = slices.DeleteFunc(memories[i].Hot, func(h image.HotPage) bool {
			if counts(h) && worth(h) == bar && dropAtBar > 0 {
				dropAtBar--
				return true
			}
			return counts(h) && worth(h) < bar
		})
	}
}
