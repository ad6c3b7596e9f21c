package volume

import (
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// fallocateStepBlocks keeps one step of a large reservation to about a batch.
const fallocateStepBlocks = fullBatchBytes / pendingBlockBytes

// Write takes a program's write, which it may cut short or refuse, or else dirty
// pages. The program was told long ago that those are written, so the mount keeps them or fails.
func (f *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (written uint32, status fuse.Status) {
	if f.opts.BeforeWrite != nil {
		if err := f.opts.BeforeWrite(); err != nil {
			f.lose(err)
		}
	}
	f.opts.Churn.add(in.NodeId, in.Offset, len(data))
	dirty := in.WriteFlags&fuse.WRITE_CACHE != 0
	var sizeBytes uint64
	mayRenew, mustRenew := f.opts.Grant != nil, false
	write := func(n *node) error {
		sizeBytes = n.size
		taken, err := f.write(n, in.Offset, data, dirty, mayRenew)
		if mustRenew = errors.Is(err, errGrantSpent); mustRenew {
			return nil
		} else if written = uint32(taken); err != nil {
			return err
		}
		if !dirty || !f.cachesWrites() { // or else the kernel keeps the times
			n.mtimeNS = time.Now().UnixNano()
			n.ctimeNS = n.mtimeNS
		}
		if dirty && f.writeThrough {
			go f.expireModes([]uint64{n.number}) // it may have been on its way into the kernel when the others were told
		}
		if n.unsyncedWrites++; n.journal && n.unsyncedWrites == 1 {
			f.send()
		}
		return nil
	}
	if status = f.change(in.NodeId, write); mustRenew {
		f.opts.Grant.Renew(f.store)
		mayRenew = false
		status = f.change(in.NodeId, write)
	}
	if dirty && !status.Ok() {
		f.lose(fmt.Errorf("keep the changed pages of a file: %w", unix.Errno(status)))
	} else if int(written) < len(data) {
		f.dropRefused(in.NodeId, in.Offset+uint64(written), in.Offset+uint64(len(data)), sizeBytes)
	}
	return written, status
}

// write returns how many bytes it had room for, or an error if that is none.
func (f *fileSystem) write(n *node, offset uint64, data []byte, dirty, mayRenew bool) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	end, first := offset+uint64(len(data)), offset/blockBytes
	if end > maxFileBytes {
		return 0, refusal(unix.EFBIG)
	}
	states, err := f.blockStates(n, first, blocksFor(end))
	if err != nil {
		return 0, err
	}
	count := f.affordable(n, first, states, dirty)
	if count < len(states) && states[count] == inPoint && mayRenew {
		return 0, errGrantSpent
	}
	whole := dirty || f.cachesWrites() // a database has no use for half a page
	if count == 0 || count < len(states) && (whole || f.roomIsComing(n.number)) {
		return 0, refusal(unix.ENOSPC)
	}
	states = states[:count]
	last := first + uint64(len(states)) - 1
	end = min(end, (last+1)*blockBytes)

	// Only the first and the last block can be partial.
	edges := map[uint64][]byte{}
	for _, block := range []uint64{first, last} {
		start := block * blockBytes
		switch {
		case edges[block] != nil || start >= offset && min(start+blockBytes, n.size) <= end: // nothing of the old block remains
		case n.loose[block]:
			edges[block] = n.blocks[block].value
		default:
			if edges[block], err = f.readBlock(n, block); err != nil {
				return 0, err
			}
		}
	}
	f.reserve(len(data))
	for block := first; block <= last; block++ {
		start := block * blockBytes
		from := max(start, offset)
		part := data[from-offset : min(start+blockBytes, end)-offset]
		if edge := edges[block]; edge != nil {
			copy(edge[from-start:], part)
			f.putLoose(n, block, edge)
		} else {
			f.putBlock(n, block, part)
		}
	}
	f.takingDirty = dirty
	f.charge(n, states)
	f.setSize(n, max(n.size, end))
	f.takingDirty = false
	return int(end - offset), nil
}

// truncate keeps the rule that all bytes past a file's end are zero.
func (f *fileSystem) truncate(n *node, size uint64) error {
	switch {
	case size > maxFileBytes:
		return refusal(unix.EFBIG)
	case size < n.size:
		if err := f.shrink(n, size); err != nil {
			return err
		}
	case n.held.dense:
		if err := f.checkRoom(n.growthTo(size), int64(blocksFor(size)-blocksFor(n.size))*blockBytes); err != nil {
			return err
		}
	}
	f.setSize(n, size)
	return nil
}

func (f *fileSystem) shrink(n *node, size uint64) error {
	freed, err := f.heldFrom(n, blocksFor(size))
	if err != nil {
		return err
	}
	if keep := size % blockBytes; keep > 0 {
		tail, err := f.readBlock(n, size/blockBytes)
		if err != nil {
			return err
		}
		if len(trimZeros(tail)) > int(keep) { // so never a hole
			f.putBlock(n, size/blockBytes, tail[:keep])
		}
	}
	f.cutBlocks(n, blocksFor(size))
	f.setHeld(n, n.held.blocks-freed)
	return nil
}

// Fallocate reserves the holes in a range. If there is no room for them all, it changes nothing.
func (f *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode != 0 {
		return fuse.ENOTSUP
	}
	first, end := in.Offset/blockBytes, in.Offset+in.Length
	if end > maxFileBytes {
		return fuse.Status(unix.EFBIG)
	}
	status := f.change(in.NodeId, func(n *node) error {
		fromFirst, err := f.heldFrom(n, first)
		if err != nil {
			return err
		}
		beyond, err := f.heldFrom(n, blocksFor(end))
		if err != nil {
			return err
		}
		return f.checkRoom(n.growthTo(end), int64(blocksFor(end)-first-(fromFirst-beyond))*blockBytes)
	})
	for ; first < blocksFor(end) && status.Ok(); first += fallocateStepBlocks {
		status = f.change(in.NodeId, func(n *node) error {
			return f.reserveHoles(n, first, min(end, (first+fallocateStepBlocks)*blockBytes))
		})
	}
	return status
}

func (f *fileSystem) reserveHoles(n *node, first, size uint64) error {
	states, err := f.blockStates(n, first, blocksFor(size))
	if err != nil {
		return err
	}
	var holes []uint64
	for i, state := range states {
		if state == hole {
			holes = append(holes, first+uint64(i))
		}
	}
	if err := f.checkRoom(n.growthTo(size), int64(len(holes))*blockBytes); err != nil {
		return err // another file took the room meanwhile
	}
	for _, block := range holes {
		f.putBlock(n, block, nil)
	}
	f.setHeld(n, n.held.blocks+uint64(len(holes)))
	f.setSize(n, max(n.size, size))
	return nil
}
