package volume

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel has already checked permissions, file types, and that a rename makes no loop.

// child returns what name stands for in dir, or nil.
func (f *fileSystem) child(dir *node, name string) (*node, error) {
	if len(name) > maxNameBytes {
		return nil, refusal(unix.ENAMETOOLONG)
	}
	p, ok := dir.names[name]
	if !ok {
		var err error
		if p.value, err = f.store.lookup(dir.number, name); err != nil {
			return nil, err
		}
	}
	if p.value.inode == 0 {
		return nil, nil
	}
	return f.node(p.value.inode)
}

// hand gives the kernel a reference to n.
func (f *fileSystem) hand(dir *node, name string, n *node, out *fuse.EntryOut) {
	n.lookups++
	n.parent, n.name = dir.number, name
	out.NodeId = n.number
	f.fillAttr(n, &out.Attr)
	out.SetEntryTimeout(cacheTimeout)
	out.SetAttrTimeout(cacheTimeout)
}

// attach gives n a name that is free, and detach takes one away.
func (f *fileSystem) attach(dir *node, name string, n *node) {
	n.parent, n.name = dir.number, name
	f.putEntry(dir, name, entryFor(n.number, n.mode))
	f.countName(dir, n, +1)
}

func (f *fileSystem) detach(dir *node, name string, n *node) {
	f.putEntry(dir, name, entry{})
	f.countName(dir, n, -1)
}

func (f *fileSystem) countName(dir, n *node, delta int) {
	now := time.Now().UnixNano()
	dir.mtimeNS, dir.ctimeNS, n.ctimeNS = now, now, now
	f.setSize(dir, uint64(int(dir.size)+delta))
	n.links = uint32(int(n.links) + delta)
	if n.isDir() { // its "." and ".." count too
		n.links = uint32(int(n.links) + delta)
		dir.links = uint32(int(dir.links) + delta)
	}
	f.touch(n)
}

func (f *fileSystem) checkFree(dir *node, name string) error {
	taken, err := f.child(dir, name)
	if taken != nil {
		return refusal(unix.EEXIST)
	} else if err != nil {
		return err
	}
	return f.checkRoom(growth{parent: dir.number, name: name}, entryCostBytes)
}

// create makes an inode, with no name if name is empty.
func (f *fileSystem) create(parent uint64, name string, mode uint32, content string, out *fuse.EntryOut) fuse.Status {
	return f.change(parent, func(dir *node) error {
		now := time.Now().UnixNano()
		a := attr{mode: mode, size: uint64(len(content)), atimeNS: now, mtimeNS: now, ctimeNS: now, birthNS: now}
		if err := f.checkFree(dir, name); err != nil {
			return err
		}
		n := &node{attr: a, held: holding{blocks: blocksFor(a.size)}, number: f.lastInode + 1, parent: parent, name: name}
		if err := f.checkRoom(n.growthTo(0), n.cost()+entryCostBytes); err != nil {
			return err
		}
		if f.lastInode+1 >= maxInodes {
			return refusal(unix.ENOSPC)
		}
		f.lastInode++
		f.stageNew(n)
		f.count(n, n.cost())
		f.nodes[n.number] = n
		f.touch(n)
		if content != "" {
			f.putBlock(n, 0, []byte(content))
		}
		if name != "" {
			f.attach(dir, name, n)
		}
		f.hand(dir, name, n, out)
		return nil
	})
}

func (f *fileSystem) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if in.NodeId < firstDetourInode && f.failure() == nil { // or the next home may have reused the number
		f.store.prepareLookup(in.NodeId, name)
	}
	return f.view(in.NodeId, func(dir *node) error {
		n, err := f.child(dir, name)
		if n == nil {
			out.SetEntryTimeout(cacheTimeout) // with node 0, the kernel remembers that there is none
		} else if !n.isSocket() || f.rebinder != binderOf(in) {
			f.hand(dir, name, n, out)
		}
		f.learner.lookedUp(dir.number, name, out.NodeId)
		return err
	})
}

func (f *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	return f.create(in.NodeId, name, unix.S_IFREG|in.Mode&0o7777, "", &out.EntryOut)
}

func (f *fileSystem) Tmpfile(cancel <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	status := f.Create(cancel, in, "", out)
	out.Nlink = 1 // some kernels take one away
	out.SetAttrTimeout(0)
	return status
}

func (f *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.create(in.NodeId, name, unix.S_IFDIR|in.Mode&0o7777, "", out)
}

func (f *fileSystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	switch in.Mode & unix.S_IFMT {
	case unix.S_IFREG, unix.S_IFIFO:
		return f.create(in.NodeId, name, in.Mode, "", out)
	case unix.S_IFSOCK:
		return f.makeSocket(in, name, out)
	}
	return fuse.EPERM
}

func (f *fileSystem) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if len(target) > blockBytes {
		return fuse.Status(unix.ENAMETOOLONG)
	}
	return f.create(in.NodeId, name, unix.S_IFLNK|0o777, target, out)
}

func (f *fileSystem) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.change(in.NodeId, func(dir *node) error {
		n, err := f.node(in.Oldnodeid)
		if err == nil {
			err = f.checkFree(dir, name)
		}
		if err == nil {
			err = f.checkStaysOnItsSide(n, dir.number, name)
		}
		if err == nil {
			f.attach(dir, name, n)
			f.hand(dir, name, n, out)
		}
		return err
	})
}

func (f *fileSystem) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.change(in.NodeId, func(dir *node) error {
		n, err := f.child(dir, name)
		switch {
		case err != nil:
			return err
		case n == nil:
			return refusal(unix.ENOENT)
		case n.isDir() && n.size > 0:
			return refusal(unix.ENOTEMPTY)
		}
		f.detach(dir, name, n)
		f.dropIfUnused(n)
		return f.commitNaming(n, name, n.synced)
	})
}

func (f *fileSystem) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.Unlink(cancel, in, name)
}

func (f *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	return f.rename(in, oldName, newName, f.commitNaming)
}

func (f *fileSystem) rename(in *fuse.RenameIn, oldName, newName string, commit func(n *node, oldName string, synced bool) error) fuse.Status {
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	exchange := in.Flags&unix.RENAME_EXCHANGE != 0
	return f.change(in.NodeId, func(oldDir *node) error {
		newDir, err := f.node(in.Newdir)
		if err != nil {
			return err
		}
		moved, err := f.child(oldDir, oldName)
		if err != nil {
			return err
		}
		replaced, err := f.child(newDir, newName)
		switch {
		case err != nil:
			return err
		case moved == nil || exchange && replaced == nil:
			return refusal(unix.ENOENT)
		case replaced != nil && in.Flags&unix.RENAME_NOREPLACE != 0:
			return refusal(unix.EEXIST)
		case replaced == moved:
			return nil
		case replaced != nil && !exchange && replaced.isDir() && replaced.size > 0:
			return refusal(unix.ENOTEMPTY)
		}
		if err = f.checkStaysOnItsSide(moved, newDir.number, newName); err == nil && exchange {
			err = f.checkStaysOnItsSide(replaced, oldDir.number, oldName)
		}
		if err != nil {
			return err
		}
		f.detach(oldDir, oldName, moved)
		if replaced != nil {
			f.detach(newDir, newName, replaced)
			if exchange {
				f.attach(oldDir, oldName, replaced)
			}
			f.dropIfUnused(replaced)
		}
		f.attach(newDir, newName, moved)
		if exchange {
			if err := commit(replaced, newName, replaced.synced || replaced.stored); err != nil {
				return err
			}
		}
		return commit(moved, oldName, moved.synced || moved.stored) // it may have been synced before a sleep
	})
}
