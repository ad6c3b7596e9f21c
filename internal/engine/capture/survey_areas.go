package capture

import (
	"cmp"
	"slices"

	"tidewell/internal/engine/pager"
)

const (
	// maxTouchedPages is more than most requests take. A process with more is not narrowed down.
	maxTouchedPages = 8192
	// A wide survey lists up to maxGlimpsedPages, of many routes together, if they are at most one part in glimpsedShare of the process.
	maxGlimpsedPages, glimpsedShare = 49152, 3
	// sweptBytes is the least of a mapping that is taken for bulk when all of it was touched.
	sweptBytes = 128 << 10
)

// ofRequests picks the touched areas that are worth narrowing down. If they are too many to be
// a usual request's, it may mark the process as broad, glimpsed or stirred.
func (p *surveyed) ofRequests(areas []*mapping, wide bool) []*mapping {
	areas = p.withoutHeads(areas)
	pages := touchedPages(areas...)
	if pages <= maxTouchedPages {
		return areas
	}
	// A collection or an import leaves little untouched, and V8's requests are never this broad.
	isV8 := slices.ContainsFunc(areas, (*mapping).isScattered)
	p.broad, p.count = pages*pageBytes <= p.privateBytes()*3/4 && !isV8, pages
	// What was swept whole, such as a young generation, may hide a usual request.
	rest := slices.DeleteFunc(slices.Clone(areas), func(m *mapping) bool { return m.touchedBytes >= max(m.residentBytes, sweptBytes) })
	left := touchedPages(rest...)
	isGuessedWhole := p.broad && p.privateBytes() <= pager.MostBroadBytes
	switch {
	case left < pages/8:
	case left <= maxTouchedPages:
		return rest
	case wide && !isGuessedWhole && left <= maxGlimpsedPages && left*pageBytes*glimpsedShare <= p.privateBytes():
		p.glimpsed = true
		return rest
	}
	if p.stirred = isV8; isV8 {
		return areas
	}
	p.pages = nil
	return nil
}

// withoutHeads leaves out the pieces of a scattered heap in which only one page was touched, if nearly all
// pieces were touched. That page is the header, which V8's smallest collection visits and the pager loads in bulk.
func (p *liveProcess) withoutHeads(touched []*mapping) []*mapping {
	var all, untouched int
	for i := range p.mappings {
		if m := &p.mappings[i]; m.isScattered() {
			if all++; m.touchedBytes == 0 {
				untouched++
			}
		}
	}
	if untouched > all/8 {
		return touched
	}
	return slices.DeleteFunc(touched, func(m *mapping) bool { return m.isScattered() && m.touchedBytes == pageBytes })
}

// touchedPages leaves out huge pages, which have one mark each and are never taken.
func touchedPages(areas ...*mapping) (pages uint64) {
	for _, m := range areas {
		pages += (max(m.touchedBytes, m.hugeBytes) - m.hugeBytes) / pageBytes
	}
	return pages
}

// besideTheHeap picks from the areas that a process has stirred, most likely in a collection. It leaves
// out the largest, and the old pieces of a scattered heap. What remains holds the objects that were
// moved, and the collector's own records, which the next allocations go through.
func besideTheHeap(areas []*mapping, earlier []uint64) []*mapping {
	areas = slices.DeleteFunc(areas, func(m *mapping) bool {
		_, old := slices.BinarySearch(earlier, m.Start)
		return m.isScattered() && (old || earlier == nil)
	})
	slices.SortStableFunc(areas, func(a, b *mapping) int { return cmp.Compare(a.touchedBytes, b.touchedBytes) })
	total := uint64(0)
	areas = slices.DeleteFunc(areas, func(m *mapping) bool {
		total += touchedPages(m)
		return total > maxTouchedPages
	})
	slices.SortFunc(areas, func(a, b *mapping) int { return cmp.Compare(a.Start, b.Start) })
	return areas
}
