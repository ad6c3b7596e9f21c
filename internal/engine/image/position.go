package image

import "iter"

// Positions yields where the blocks of an extent lie, as parts of it and the position of each. Positions number
// the slots of all layers, so blocks that one read can bring have positions close together.
func (img *Image) Positions(e Extent) iter.Seq2[Extent, int] {
	return func(yield func(Extent, int) bool) {
		blocks := span{e.ID, e.ID + BlockID(e.Count)}
		for _, r := range img.placement.from(e.ID) {
			if r.ID >= blocks.End {
				return
			}
			r = r.clip(blocks)
			first := e.Page + uint64(r.ID-e.ID)
			if !yield(e.Clip(first, first+uint64(r.Count)), int(r.Layer)*layerSlots+int(r.Slot)) {
				return
			}
		}
	}
}
