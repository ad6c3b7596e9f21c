package image

import "iter"

// The blocks that pack are a heap's skeleton: its pointers and small objects. The others are mostly opaque data.

// IsPacked reports whether the block at a position is of the skeleton.
func (img *Image) IsPacked(at int) bool {
	_, size := img.placement.placeOf(position(at))
	return size < blockBytes
}

// SkeletonIn counts the packed blocks at the positions [start, end).
// Reading them costs as much as diskPages in a row: a gap is read along, or takes another request.
func (img *Image) SkeletonIn(start, end int) (pages, diskPages int) {
	bytes := 0
	for at := position(start); int(at) < end && at.layer() < len(img.layers); at += position(layerSlots - at.slot()) {
		x, slots := &img.placement.indexes[at.layer()], int(img.placement.layers[at.layer()].Slots)
		for _, entry := range x.sizes[x.seek(min(at.slot(), slots)).entry:x.seek(min(at.slot()+end-int(at), slots)).entry] {
			_, size := spanOfEntry(entry)
			if bytes += min(size, maxSkippedBytes); entry < blockBytes {
				pages++
			}
		}
	}
	return pages, bytes / PageSize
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
