package volume

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
)

// Nothing changes behind the kernel's back while a volume is mounted, unless it is told, so it may cache for ever.
const cacheTimeout = 10 * 365 * 24 * time.Hour

const fdatasyncFlag = 1

// refusal is an answer that the calling program has earned, as against trouble in the Store or the log.
type refusal syscall.Errno

func (r refusal) Error() string { return syscall.Errno(r).Error() }

// status ends the mount before it answers anything but a refusal. A program may take a failed read
// for the end of its data, as PostgreSQL's recovery does, and what it writes next must never commit.
func (f *fileSystem) status(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if r, ok := errors.AsType[refusal](err); ok {
		return fuse.Status(r)
	}
	f.lose(fmt.Errorf("%w: %w", ErrReplicaFailed, err))
	return fuse.EIO
}

// view answers a request about one inode, under the lock.
func (f *fileSystem) view(number uint64, fn func(*node) error) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.run(number, fn)
}

// change is view for a request that adds to the log, and so waits for room in
// the overlay. fn must do all that can fail before it changes anything.
func (f *fileSystem) change(number uint64, fn func(*node) error) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.isOverlayFull() && f.failure() == nil {
		f.progress.Wait()
	}
	defer f.endChange()
	defer func() { f.steerWrites() }() // the kernel is told in the background
	for {
		if status := f.run(number, fn); status != fuse.Status(unix.ENOSPC) {
			return status
		} else if !f.roomIsComing(number) {
			f.noteRefusal()
			return status
		}
		f.mu.Unlock()
		time.Sleep(time.Millisecond)
		f.mu.Lock()
	}
}

func (f *fileSystem) run(number uint64, fn func(*node) error) fuse.Status {
	if f.failure() != nil {
		return fuse.EIO
	}
	n, err := f.node(number)
	if err == nil {
		err = fn(n)
	}
	return f.status(err)
}

func (f *fileSystem) setSize(n *node, size uint64) {
	f.account(n, func() { n.size = size })
	f.touch(n)
}

func (f *fileSystem) fillAttr(n *node, out *fuse.Attr) {
	*out = fuse.Attr{
		Ino: n.number, Size: n.size, Mode: n.mode, Nlink: n.links, Blksize: blockBytes,
		Owner: fuse.Owner{Uid: uint32(f.opts.UID), Gid: uint32(f.opts.UID)}, Blocks: uint64(n.cost()) / 512,
	}
	if n.isDir() {
		out.Size = blockBytes
	}
	if f.writeThrough && n.isFile() {
		out.Mode |= writeThroughMode
	}
	atime, mtime, ctime := time.Unix(0, n.atimeNS), time.Unix(0, n.mtimeNS), time.Unix(0, n.ctimeNS)
	out.SetTimes(&atime, &mtime, &ctime)
}

func (f *fileSystem) String() string { return fileSystemType }

func (f *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.view(in.NodeId, func(n *node) error {
		f.fillAttr(n, &out.Attr)
		out.SetTimeout(cacheTimeout)
		return nil
	})
}

func (f *fileSystem) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	var backdated []uint64
	defer func() { f.watchReads(backdated...) }()
	return f.change(in.NodeId, func(n *node) error {
		uid, setsUID := in.GetUID()
		gid, setsGID := in.GetGID()
		if setsUID && int(uid) != f.opts.UID || setsGID && int(gid) != f.opts.UID {
			return refusal(unix.EPERM)
		}
		if size, ok := in.GetSize(); ok {
			if err := f.truncate(n, size); err != nil {
				return err
			}
			n.mtimeNS = time.Now().UnixNano()
		}
		if mode, ok := in.GetMode(); ok {
			n.mode = n.mode&unix.S_IFMT | mode
		}
		if t, ok := in.GetATime(); ok {
			n.atimeNS = app.ClampedNanos(t)
			// The kernel holds back a file's pages while it is truncated.
			if f.keepsTimes() && n.isFile() && in.Valid&fuse.FATTR_SIZE == 0 && n.accessIsOld(time.Now()) {
				backdated = []uint64{n.number}
			}
		}
		if t, ok := in.GetMTime(); ok {
			n.mtimeNS = app.ClampedNanos(t)
		}
		n.ctimeNS = time.Now().UnixNano()
		if t, ok := in.GetCTime(); ok {
			n.ctimeNS = app.ClampedNanos(t)
		}
		dataBatch := n.dataBatch
		if f.touch(n); in.Valid&fuse.FATTR_MODE == 0 {
			n.dataBatch = dataBatch
		}
		f.fillAttr(n, &out.Attr)
		out.SetTimeout(cacheTimeout)
		if size, ok := in.GetSize(); ok && size == 0 && isJournalName(n.name) {
			return f.commitAll()
		}
		return nil
	})
}

func (f *fileSystem) Forget(number, lookups uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.nodes[number]; n != nil {
		n.lookups -= min(lookups, n.lookups)
		f.dropIfUnused(n)
		f.endChange()
	}
}

// Open and Flush answer ENOSYS, after which the kernel opens and closes files
// without asking. A file is then known to be in use until the kernel forgets it.
func (f *fileSystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (f *fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Fsync commits every earlier change. A database syncs all that it counts on, so it waits only
// for the changes up to the file's last, which include the name it was made under.
func (f *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.view(in.NodeId, func(n *node) error {
		if failpoint.Removed(failpoint.Fsync) {
			return nil
		}
		if n.unsyncedWrites > 0 {
			n.journal, n.unsyncedWrites = n.unsyncedWrites == 1, 0
		}
		switch n.synced = true; {
		case !f.cachesWrites():
			return f.commitAll()
		case in.FsyncFlags&fdatasyncFlag != 0:
			return f.commit(n.dataBatch)
		}
		return f.commit(n.batch)
	})
}

func (f *fileSystem) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.Fsync(cancel, in)
}
