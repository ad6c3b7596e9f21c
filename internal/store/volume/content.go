package volume

import (
	"github.com/hanwen/go-fuse/v2/fuse"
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
		f.noteRead(n)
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
