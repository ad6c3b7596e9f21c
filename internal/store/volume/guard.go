package volume

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A Guard says whether the thread with that id may change the volume's files, or give one a name. It may be asked twice about one change.
// Every new name is either told to a guard, or covered by a Flush that begins after the guard was posted.
type Guard = func(tid int, isNaming bool) bool

// Posts are the functions that a mount asks at present. The zero value has none.
type Posts[F any] struct{ posted sync.Map }

// Post adds one until recall is called.
func (p *Posts[F]) Post(ask F) (recall func()) {
	p.posted.Store(&ask, nil)
	return func() { p.posted.Delete(&ask) }
}

func (p *Posts[F]) all(yield func(F) bool) {
	p.posted.Range(func(ask, _ any) bool { return yield(*ask.(*F)) })
}

// appFileSystem refuses with EROFS the changes that a guard forbids, and shows the Detours.
type appFileSystem struct{ *fileSystem }

func (f *fileSystem) guarded() fuse.RawFileSystem {
	if f.opts.Guards == nil {
		return f
	}
	return appFileSystem{f}
}

// allows asks every guard.
func (f appFileSystem) allows(in *fuse.InHeader, isNaming bool) bool {
	allowed := true
	for guard := range f.opts.Guards.all {
		allowed = guard(int(in.Pid), isNaming) && allowed
	}
	return allowed
}

func (f appFileSystem) naming(in *fuse.InHeader, change func() fuse.Status) fuse.Status {
	if !f.allows(in, true) {
		return fuse.EROFS
	}
	defer f.allows(in, true) // for a guard that was posted meanwhile
	return change()
}

func (f appFileSystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.naming(&in.InHeader, func() fuse.Status { return f.fileSystem.Create(cancel, in, name, out) })
}

func (f appFileSystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.naming(&in.InHeader, func() fuse.Status { return f.fileSystem.Mknod(cancel, in, name, out) })
}

func (f appFileSystem) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.naming(in, func() fuse.Status { return f.fileSystem.Symlink(cancel, in, target, name, out) })
}

func (f appFileSystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.naming(&in.InHeader, func() fuse.Status { return f.fileSystem.Link(cancel, in, name, out) })
}

func (f appFileSystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	return f.naming(&in.InHeader, func() fuse.Status { return f.fileSystem.Rename(cancel, in, oldName, newName) })
}

func (f appFileSystem) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if !f.allows(in, false) {
		return fuse.EROFS
	}
	return f.fileSystem.Unlink(cancel, in, name)
}

func (f appFileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if !f.allows(&in.InHeader, false) {
		return fuse.EROFS
	}
	return f.fileSystem.SetAttr(cancel, in, out)
}

func (f appFileSystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if !f.allows(&in.InHeader, false) {
		return 0, fuse.EROFS
	}
	return f.fileSystem.Write(cancel, in, data)
}

func (f appFileSystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if !f.allows(&in.InHeader, false) {
		return fuse.EROFS
	}
	return f.fileSystem.Fallocate(cancel, in)
}
