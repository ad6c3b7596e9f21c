package volume

import (
	"context"
	"errors"
	"io"

	"tidewell/internal/store/volume/cow"
)

// Delta is what one point has and another lacks. It costs what differs, also across a rewind.
type Delta struct {
	*Snapshot
	from *state
}

// Between pins two points, in either order.
func (s *Store) Between(from, to uint64) (Delta, error) {
	snap, err := s.Snapshot()
	if err != nil {
		return Delta{}, err
	}
	base, baseErr := snap.state.history.find(from)
	target, err := snap.state.history.find(to)
	if err = errors.Join(baseErr, err); err != nil {
		return Delta{}, errors.Join(err, snap.Close())
	}
	return Delta{snap.of(target), snap.of(base).state}, nil
}

// WriteTo streams a diff for the Patch of a store that is exactly at the first point, which must be the earlier.
func (d Delta) WriteTo(w io.Writer) (int64, error) {
	return d.stream(w, diffVersion, func(out *frameWriter) error { return d.writeChanges(out, baseline{state: d.from}) })
}

// Blocks lists the blocks of files that the second point has and the first lacks, without reading them.
func (d Delta) Blocks(visit func(BlockID) error) error {
	base, ignoreHoles := baseline{state: d.from}, func(uint64, uint64) error { return nil }
	return d.report(d.eachChangedInode(base, ignoreHoles, func(number uint64, n *inode, before cow.Baseline) error {
		if n.mode == 0 || n.isDir() {
			return nil
		}
		return n.content.Diff(before, func(first uint64, pointers []cow.Pointer) (err error) {
			for i := 0; i < len(pointers) && err == nil; i++ {
				err = visit(BlockID{Inode: number, Block: first + uint64(i), Sum: pointers[i].Sum})
			}
			return err
		}, ignoreHoles)
	}))
}

// ReadBlock fills dst with one block of a file.
func (s *Snapshot) ReadBlock(ctx context.Context, id BlockID, dst []byte) error {
	p, err := s.state.find(id)
	if err == nil {
		err = s.readBlocks(ctx, id.Inode, id.Block, []cow.Pointer{p}, dst)
	}
	return s.report(err)
}
