package image

import "iter"

// The blocks that pack are a heap's skeleton: its pointers and small objects. The others are mostly opaque data.

// IsPacked reports whether the block at a position is of the skeleton.
func (img *Image) IsPacked(at int) bool {
	_, size := img.placement.placeOf(position(at))
	return size < blockBytes
}

// Packed yields the parts of an extent that are of the skeleton, each with its bytes on the disk.
func (img *Image) Packed(e Extent) iter.Seq2[Extent, int] {
	return func(yield func(Extent, int) bool) {
		for part, at := range img.Positions(e) {
			x := &img.placement.indexes[position(at).layer()]
			c, first, bytes := x.seek(position(at).slot()), part.Page, 0
			for page := part.Page; page <= part.End(); page++ {
				if page < part.End() {
					if _, size := x.next(&c); size < blockBytes {
						bytes += size
						continue
					}
				}
				if first < page && !yield(part.Clip(first, page), bytes) {
					return
				}
				first, bytes = page+1, 0
			}
		}
	}
}
