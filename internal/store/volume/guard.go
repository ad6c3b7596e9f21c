package volume

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A Guard says whether the thread with that id may change the volume's files. If the change names
// a file, newIn is the entry of the root that is or holds it. It may be asked twice about one change.
type Guard = func(tid int, newIn string) bool

// Guards are those that a mount obeys. The zero value has none.
type Guards struct{ posted sync.Map }

// Post adds a guard until recall is called. Every new name is then either told to it, or covered by a Flush that begins after Post.
func (g *Guards) Post(guard Guard) (recall func()) {
	g.posted.Store(&guard, nil)
	return func() { g.posted.Delete(&guard) }
}

// guardedFileSystem refuses with EROFS the changes that a guard forbids.
type guardedFileSystem struct{ *fileSystem }

func (f *fileSystem) guarded() fuse.RawFileSystem {
	if f.opts.Guards == nil {
		return f
	}
	return guardedFileSystem{f}
}

// allows asks every guard. The name, in dir, is empty if the change makes none.
func (f guardedFileSystem) allows(in *fuse.InHeader, dir uint64, name string) bool {
	allowed := true
	for guard := range f.opts.Guards.posted.Range {
		allowed = (*guard.(*Guard))(int(in.Pid), f.topmost(dir, name)) && allowed
	}
	return allowed
}

func (f guardedFileSystem) topmost(dir uint64, name string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	for n := f.nodes[dir]; n != nil && n.number != rootInode; n = f.nodes[n.parent] {
		name = n.name
	}
	return name
}

func (f guardedFileSystem) naming(in *fuse.InHeader, dir uint64, name string, change func() fuse.Status) fuse.Status {
	if !f.allows(in, dir, name) {
		return fuse.EROFS
	}
	defer f.allows(in, dir, name) // for a guard that was posted meanwhile
	return change()
}

func (f guardedFileSystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.naming(&in.InHeader, in.NodeId, name, func() fuse.Status { return f.fileSystem.Create(cancel, in, name, out) })
}

func (f guardedFileSystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.naming(&in.InHeader, in.NodeId, name, func() fuse.Status { return f.fileSystem.Mknod(cancel, in, name, out) })
}

func (f guardedFileSystem) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.naming(in, in.NodeId, name, func() fuse.Status { return f.fileSystem.Symlink(cancel, in, target, name, out) })
}

func (f guardedFileSystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.naming(&in.InHeader, in.NodeId, name, func() fuse.Status { return f.fileSystem.Link(cancel, in, name, out) })
}

func (f guardedFileSystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	return f.naming(&in.InHeader, in.Newdir, newName, func() fuse.Status { return f.fileSystem.Rename(cancel, in, oldName, newName) })
}

func (f guardedFileSystem) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if !f.allows(in, 0, "") {
		return fuse.EROFS
	}
	return f.fileSystem.Unlink(cancel, in, name)
}

func (f guardedFileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if !f.allows(&in.InHeader, 0, "") {
		return fuse.EROFS
	}
	return f.fileSystem.SetAttr(cancel, in, out)
}

func (f guardedFileSystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if !f.allows(&in.InHeader, 0, "") {
		return 0, fuse.EROFS
	}
	return f.fileSystem.Write(cancel, in, data)
}

func (f guardedFileSystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if !f.allows(&in.InHeader, 0, "") {
		return fuse.EROFS
	}
	return f.fileSystem.Fallocate(cancel, in)
}
