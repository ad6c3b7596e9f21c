package image

import "iter"

// position is where a block lies. Positions number the slots of all layers, so blocks that one read can
// bring have positions close together.
type position int

func (r run) position() position { return position(int(r.Layer)*layerSlots + int(r.Slot)) }

func (p position) layer() int { return int(p) / layerSlots }

func (p position) slot() int { return int(p) % layerSlots }

// locate reports false for a block that is in no layer.
func (p *placement) locate(id BlockID) (position, bool) {
	runs := p.from(id)
	if len(runs) == 0 || runs[0].ID > id {
		return 0, false
	}
	return runs[0].position() + position(id-runs[0].ID), true
}

// Positions yields where the blocks of an extent lie, as parts of it and the position of each.
// It leaves out those that only the hot files have.
func (img *Image) Positions(e Extent) iter.Seq2[Extent, int] {
	return func(yield func(Extent, int) bool) {
		blocks := e.blocks()
		for _, r := range img.placement.from(e.ID) {
			if r.ID >= blocks.End {
				return
			}
			r = r.clip(blocks)
			first := e.Page + uint64(r.ID-e.ID)
			if !yield(e.Clip(first, first+uint64(r.Count)), int(r.position())) {
				return
			}
		}
	}
}
