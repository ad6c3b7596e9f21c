package image

import "slices"

// placedPart is pages that follow each other both in memory and in a layer.
type placedPart struct {
	Extent
	at position
	// A head is a lone first page of a window. The pager stores those side by side, apart from their windows.
	head bool
	// An island is skeleton amid opaque data in a large memory. A writer gathers those.
	island bool
}

// blocksToMove lists the blocks of the memories that lie in the victims, in the order in which to write them. Each save
// takes the pages that it stores away from their neighbours. So where most of a window moves, the rest of it rejoins.
func (img *Image) blocksToMove(memories []Memory, victims map[uint16]bool) []span {
	var heads, islands, others []span
	var parts []placedPart
	owned := make([]bool, len(img.layers)*layerSlots) // a block that forks share goes with its first page
	for _, m := range memories {
		for page := uint64(0); len(m.From(page)) > 0; page += WindowPages {
			page = max(page, m.From(page)[0].Page/WindowPages*WindowPages)
			parts = img.appendUnowned(parts[:0], m.From(page), page, owned)
			if m.Pages() > LargePages {
				img.findIslands(parts)
			}
			lead := 0 // of the victims' blocks over the others
			for _, p := range parts {
				if victims[uint16(p.at.layer())] {
					lead += int(p.Count)
				} else {
					lead -= int(p.Count)
				}
			}
			for _, p := range parts {
				switch blocks, isVictim := p.blocks(), victims[uint16(p.at.layer())]; {
				case p.head && isVictim:
					heads = append(heads, blocks)
				case p.island && isVictim:
					islands = append(islands, blocks)
				case !p.head && !p.island && (isVictim || lead > 0):
					others = append(others, blocks)
				}
			}
		}
	}
	return slices.Concat(heads, islands, others)
}

// findIslands marks the parts of a window that pack throughout, unless most of it does.
func (img *Image) findIslands(parts []placedPart) {
	lead := 0 // of the other blocks over those
	for i, p := range parts {
		packed, _ := img.SkeletonIn(int(p.at), int(p.at)+int(p.Count))
		parts[i].island, lead = packed == int(p.Count), lead+int(p.Count)-2*packed
	}
	for i := range parts {
		parts[i].island = parts[i].island && lead > 0
	}
}

// appendUnowned appends the parts of the window that begins at a page, as far as no other window has their blocks.
func (img *Image) appendUnowned(parts []placedPart, extents []Extent, window uint64, owned []bool) []placedPart {
	for _, e := range extents {
		if e.Page >= window+WindowPages {
			break
		}
		for part, at := range img.Positions(e.Clip(window, window+WindowPages)) {
			for start, end := 0, 0; start < int(part.Count); start = end + 1 {
				for end = start; end < int(part.Count) && !owned[at+end]; end++ {
					owned[at+end] = true
				}
				if end > start {
					free := part.Clip(part.Page+uint64(start), part.Page+uint64(end))
					parts = append(parts, placedPart{Extent: free, at: position(at + start), head: e.Count == 1 && e.Page == window})
				}
			}
		}
	}
	return parts
}
