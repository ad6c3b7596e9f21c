package image

import (
	"iter"
	"slices"
)

// HotPages yields the pages in one half of the working set, in order, each with its memory's index.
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

// hotBytes is the most that the working set can take on the disk.
func (c *Content) hotBytes() (bytes int64) {
	for _, m := range c.Memories {
		bytes += int64(len(m.Hot)) * PageSize
	}
	return bytes
}

// withoutSecondHalf leaves out of the working set what only later requests have used.
func (c Content) withoutSecondHalf() Content {
	c.Memories = slices.Clone(c.Memories)
	for i, m := range c.Memories {
		c.Memories[i].Hot = slices.DeleteFunc(slices.Clone(m.Hot), func(h HotPage) bool { return h.Later })
	}
	return c
}

// listHotPieces lists the blocks of each piece of the working set.
func (c *Content) listHotPieces() [][]BlockID {
	listed := 0
	for _, m := range c.Memories {
		listed += len(m.Hot)
	}
	var pieces [][]BlockID
	ids := make([]BlockID, 0, listed)
	for _, later := range []bool{false, true} {
		for _, h := range c.HotPages(later) {
			ids = append(ids, h.ID)
		}
		pieces, ids = slices.AppendSeq(pieces, slices.Chunk(ids, MaxReadPages)), ids[len(ids):]
	}
	return pieces
}
