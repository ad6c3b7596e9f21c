package pager

import (
	"slices"

	"tidewell/internal/engine/image"
)

// largeSetPages take about as long to install as the rest of a wake does.
const largeSetPages = 32 << 20 / pageSize

// areForks reports whether two large memories descend from one exec. Their highest page is the top
// of the stack, which each exec draws afresh.
func areForks(a, b *image.Memory) bool {
	top := func(m *image.Memory) uint64 { return m.Extents[len(m.Extents)-1].End() }
	return len(a.Extents) > 0 && b.Pages() >= largeSetPages && top(a) == top(b)
}

func awaitedPages(m *image.Memory) (pages int) {
	for _, h := range m.Hot {
		if !h.Later {
			pages++
		}
	}
	return pages
}

func hasLargeSet(m image.Memory) bool { return awaitedPages(&m) >= largeSetPages }

// spareWorkers returns the memories whose working sets are left to faults. Large forks of one process are the
// workers of a server such as Puma. Before the sleep they shared their pages, so a copy for each may not fit.
func (p *Pager) spareWorkers() map[int]bool {
	first := slices.IndexFunc(p.image.Memories[:len(p.originals)], hasLargeSet)
	if first < 0 || p.isWhole() || p.opts.MemoryBytes == 0 || p.workingSetBytes < p.opts.MemoryBytes*3/4 {
		return nil
	}
	spare := map[int]bool{}
	for i := first + 1; i < len(p.originals); i++ {
		spare[i] = areForks(&p.image.Memories[first], &p.image.Memories[i])
	}
	return spare
}
