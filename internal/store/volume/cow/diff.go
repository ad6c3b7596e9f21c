package cow

import "encoding/binary"

// Append adds p to b, as the little-endian slot u32, birth u32 and checksum u64.
func (p Pointer) Append(b []byte) []byte {
	le := binary.LittleEndian
	return le.AppendUint64(le.AppendUint32(le.AppendUint32(b, uint32(p.Slot)), p.Born), p.Sum)
}

// DecodePointer reverses Append.
func DecodePointer(b []byte) Pointer {
	le := binary.LittleEndian
	return Pointer{Slot: uint64(le.Uint32(b)), Born: le.Uint32(b[4:]), Sum: le.Uint64(b[8:])}
}

// Period is the values of a File's Now after Since, up to Until.
type Period struct{ Since, Until uint32 }

// Covers reports whether what p stands for may have changed in the period. A hole has no date, so it may.
func (d Period) Covers(p Pointer) bool { return p.IsHole() || p.Born-d.Since-1 < d.Until-d.Since }

// Baseline is what a flushed tree is compared with: another of the same File, or if that is nil, all that it was in a period.
type Baseline struct {
	Tree   *Tree
	Period Period
}

func (b Baseline) differs(p Pointer, level uint8, first uint64) (bool, error) {
	if b.Tree == nil || p.IsHole() {
		return b.Period.Covers(p), nil
	}
	other, err := b.Tree.find(first, level)
	return other != p, err
}

// Changed reports whether a flushed tree may differ from a baseline.
func (t *Tree) Changed(from Baseline) (bool, error) { return from.differs(t.top.get(0), t.height, 0) }

// Diff visits, in order, all of a flushed tree that may differ from a baseline: runs of up to 256 blocks,
// and stretches of holes as [from, to). It reads only the pages that have changed.
func (t *Tree) Diff(from Baseline, blocks func(first uint64, pointers []Pointer) error, holes func(from, to uint64) error) error {
	w := differ{tree: t, baseline: from, blocks: blocks, holes: holes}
	err := w.walk(&t.top, t.height, 0)
	if err == nil {
		err = w.add(span(t.height), MaxBlocks, Pointer{}) // the tree may have been taller
	}
	if err != nil {
		return err
	}
	return w.endRun()
}

type differ struct {
	tree     *Tree
	baseline Baseline
	blocks   func(uint64, []Pointer) error
	holes    func(uint64, uint64) error

	from, to uint64    // the run so far
	run      []Pointer // empty if it is of holes
}

func (w *differ) walk(p *page, level uint8, base uint64) (err error) {
	for i := 0; i < p.len() && err == nil; i++ {
		first, pointer := base+uint64(i)*span(level), p.get(i)
		var differs bool
		switch differs, err = w.baseline.differs(pointer, level, first); {
		case err != nil || !differs:
		case level == 0 || p.isHole(i):
			err = w.add(first, first+span(level), pointer)
		default:
			var child *page
			if child, err = w.tree.child(p, i); err == nil {
				err = w.walk(child, level-1, first)
			}
		}
	}
	return err
}

func (w *differ) add(from, to uint64, p Pointer) (err error) {
	hole := p.IsHole()
	if from != w.to || hole != (len(w.run) == 0) || len(w.run) == fanOut {
		err = w.endRun()
		w.from, w.run = from, w.run[:0]
	}
	if w.to = to; !hole {
		w.run = append(w.run, p)
	}
	return err
}

func (w *differ) endRun() error {
	switch {
	case w.from == w.to:
		return nil
	case len(w.run) == 0:
		return w.holes(w.from, w.to)
	}
	return w.blocks(w.from, w.run)
}
