package volume

import (
	"slices"

	"tidewell/internal/store/volume/cow"
)

// blockState is what a block of a file takes up.
type blockState uint8

const (
	hole     blockState = iota // nothing
	reserved                   // quota, but no disk: it is all zeros
	stored
	shared  // stored, and another volume has it too, so to overwrite it takes disk
	inPoint // likewise, but only points have it too
)

// blockStates describes the blocks from first up to end.
func (f *fileSystem) blockStates(n *node, first, end uint64) ([]blockState, error) {
	states := make([]blockState, end-first)
	var pointers []cow.Pointer
	for i := range states {
		block := first + uint64(i)
		content, inOverlay := n.pendingBlock(block)
		_, held := n.blocks[block]
		isStored := len(content) > 0
		if !inOverlay {
			if pointers == nil {
				var err error
				if _, pointers, err = f.store.locate(n.number, first, len(states)); err != nil {
					return nil, err
				}
			}
			held, isStored = !pointers[i].IsHole(), pointers[i].Slot != 0
		}
		if isStored {
			states[i] = stored
		} else if held || n.held.dense && block < blocksFor(n.size) {
			states[i] = reserved
		}
	}
	if pointers == nil || !slices.Contains(states, stored) {
		return states, nil
	}
	return states, f.store.view(func(st *state) error {
		for i, p := range pointers {
			if _, inOverlay := n.pendingBlock(first + uint64(i)); !inOverlay && states[i] == stored && st.file.Shares(p) {
				if states[i] = inPoint; st.file.IsOnLoan(p) {
					states[i] = shared
				}
			}
		}
		return nil
	})
}

// heldFrom counts the blocks that are no holes, from one on.
func (f *fileSystem) heldFrom(n *node, from uint64) (count uint64, err error) {
	switch end := blocksFor(n.size); {
	case from >= end:
		return 0, nil
	case n.held.dense || n.held.blocks == end:
		return end - from, nil
	case from == 0:
		return n.held.blocks, nil
	}
	for block := range n.blocks {
		if block >= from {
			count++
		}
	}
	err = f.store.viewInode(n.number, func(in *inode) error {
		return in.content.WalkFrom(from, func(first uint64, pointers []cow.Pointer) error {
			for i, p := range pointers {
				block := first + uint64(i)
				if _, inOverlay := n.pendingBlock(block); block >= from && !inOverlay && !p.IsHole() {
					count++
				}
			}
			return nil
		})
	})
	return count, err
}

func (f *fileSystem) setHeld(n *node, blocks uint64) {
	f.account(n, func() { n.held.blocks = blocks })
}
