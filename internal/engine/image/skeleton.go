package image

import "iter"

// The blocks that pack are a heap's skeleton: its pointers and small objects. The others are mostly opaque data.

// IsPacked reports whether the block at a position is of the skeleton.
func (img *Image) IsPacked(at int) bool {
	_, size := img.placement.placeOf(position(at))
	return size < blockBytes
}

// PackedPages returns the size of the skeleton.
func (img *Image) PackedPages() (pages int) {
	for _, x := range img.placement.indexes {
		for _, entry := range x.sizes {
			if entry < blockBytes {
				pages++
			}
		}
	}
	return pages
}

// Packed yields the parts of an extent that are of the skeleton.
func (img *Image) Packed(e Extent) iter.Seq[Extent] {
	return func(yield func(Extent) bool) {
		for part, at := range img.Positions(e) {
			x := &img.placement.indexes[position(at).layer()]
			c, first := x.seek(position(at).slot()), part.Page
			for page := part.Page; page <= part.End(); page++ {
				if page < part.End() {
					if _, size := x.next(&c); size < blockBytes {
						continue
					}
				}
				if first < page && !yield(part.Clip(first, page)) {
					return
				}
				first = page + 1
			}
		}
	}
}
