package volume

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// fromOverlay fills the blocks of dst whose Store copy is out of date, and
// returns the runs of blocks, as [start, end) in dst, that the Store must supply.
func (n *node) fromOverlay(first uint64, dst []byte) (missing [][2]int) {
	for at := 0; at < len(dst); at += blockBytes {
		if content, ok := n.pendingBlock(first + uint64(at/blockBytes)); ok {
			clear(dst[at+copy(dst[at:], content) : at+blockBytes])
		} else if last := len(missing) - 1; last >= 0 && missing[last][1] == at {
			missing[last][1] += blockBytes
		} else {
			missing = append(missing, [2]int{at, at + blockBytes})
		}
	}
	return missing
}

func (f *fileSystem) fromStore(number, first uint64, dst []byte, runs [][2]int) error {
	for _, run := range runs {
		if err := f.store.read(f.alive, number, first+uint64(run[0]/blockBytes), dst[run[0]:run[1]]); err != nil {
			return err
		}
	}
	return nil
}

// readBlock returns a copy of one block without giving up the lock, for a caller that changes part of it.
func (f *fileSystem) readBlock(n *node, block uint64) ([]byte, error) {
	dst := make([]byte, blockBytes)
	return dst, f.fromStore(n.number, block, dst, n.fromOverlay(block, dst))
}

func (f *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	first, skip := in.Offset/blockBytes, in.Offset%blockBytes
	var length uint64
	var missing [][2]int
	status := f.view(in.NodeId, func(n *node) error {
		length = min(uint64(in.Size), n.size-min(n.size, in.Offset))
		if whole := int(blocksFor(skip+length)) * blockBytes; whole <= len(buf) {
			buf = buf[:whole]
		} else {
			buf = make([]byte, whole) // only O_DIRECT reads are unaligned
		}
		missing = n.fromOverlay(first, buf)
		f.learner.read(n)
		return nil
	})
	if status.Ok() {
		status = f.status(f.fromStore(in.NodeId, first, buf, missing))
	}
	// Once the mount is fenced, the Store may hold a later owner's blocks.
	if !status.Ok() || f.failure() != nil {
		return nil, fuse.EIO
	}
	return fuse.ReadResultData(buf[skip : skip+length]), fuse.OK
}

func (f *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) (target []byte, status fuse.Status) {
	status = f.view(in.NodeId, func(n *node) error {
		block, err := f.readBlock(n, 0)
		target = block[:min(n.size, blockBytes)]
		return err
	})
	return target, status
}

func (f *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), f.change(in.NodeId, func(n *node) error {
		err := f.write(n, in.Offset, data)
		if in.WriteFlags&fuse.WRITE_CACHE == 0 {
			n.mtimeNS = time.Now().UnixNano() // for cached writes the kernel keeps the time
		} else if err != nil {
			n.refused = true
		}
		if n.unsyncedWrites++; n.journal && n.unsyncedWrites == 1 {
			f.send()
		}
		return err
	})
}

func (f *fileSystem) write(n *node, offset uint64, data []byte) error {
	end := offset + uint64(len(data))
	if err := f.checkGrowth(n, end); err != nil || len(data) == 0 {
		return err
	}
	// Only the first and the last block can be partial.
	var edges [2][]byte
	first, last := offset/blockBytes, (end-1)/blockBytes
	for i, block := range []uint64{first, last} {
		start := block * blockBytes
		if start >= offset && min(start+blockBytes, n.size) <= end {
			continue // nothing of the old block remains
		}
		old, err := f.readBlock(n, block)
		if err != nil {
			return err
		}
		copy(old[max(start, offset)-start:], data[max(start, offset)-offset:])
		edges[i] = old
	}
	f.reserve(len(data))
	for block := first; block <= last; block++ {
		switch start := block * blockBytes; {
		case block == first && edges[0] != nil:
			f.putBlock(n, block, edges[0])
		case block == last && edges[1] != nil:
			f.putBlock(n, block, edges[1])
		default:
			f.putBlock(n, block, data[start-offset:min(start+blockBytes, end)-offset])
		}
	}
	f.setSize(n, max(n.size, end))
	return nil
}

func (f *fileSystem) checkGrowth(n *node, size uint64) error {
	if size > maxFileBytes {
		return refusal(unix.EFBIG)
	}
	grown := n.attr
	grown.size = size
	return f.checkRoom(grown.costBytes() - n.costBytes())
}

// truncate keeps the rule that all bytes past a file's end are zero.
func (f *fileSystem) truncate(n *node, size uint64) error {
	if err := f.checkGrowth(n, size); err != nil {
		return err
	}
	if size < n.size {
		if keep := size % blockBytes; keep > 0 {
			tail, err := f.readBlock(n, size/blockBytes)
			if err != nil {
				return err
			}
			f.putBlock(n, size/blockBytes, tail[:keep])
		}
		f.cutBlocks(n, blocksFor(size))
	}
	n.refused = n.refused && size > 0
	f.setSize(n, size)
	return nil
}

// Fallocate only has to grow the file, because holes count against the quota.
func (f *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode != 0 {
		return fuse.ENOTSUP
	}
	return f.change(in.NodeId, func(n *node) error { return f.truncate(n, max(n.size, in.Offset+in.Length)) })
}
