package image

import (
	"iter"
	"slices"
)

// HotPages yields the pages in one half of the hot file, in order, each with its memory's index.
// Each half is cut into pieces of MaxReadPages, and a shorter last one.
func (c *Content) HotPages(later bool) iter.Seq2[int, HotPage] {
	return func(yield func(int, HotPage) bool) {
		for i, m := range c.Memories {
			for _, h := range m.Hot {
				if h.ID != 0 && h.Later == later && !yield(i, h) {
					return
				}
			}
		}
	}
}

// listHotPieces lists the blocks of each piece of the hot file.
func (c *Content) listHotPieces() [][]BlockID {
	var pieces [][]BlockID
	for _, later := range []bool{false, true} {
		var ids []BlockID
		for _, h := range c.HotPages(later) {
			ids = append(ids, h.ID)
		}
		pieces = slices.AppendSeq(pieces, slices.Chunk(ids, MaxReadPages))
	}
	return pieces
}
