package volume

import (
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Detours keep some folders off the volume. While the root has no entry by one of the Names, a thread
// may find a symbolic link there, to that name in Dir. The link is neither stored nor listed.
type Detours struct {
	Names  []string
	Dir    string
	Guides *Posts[Guide]
}

// A Veil returns a name that listings of the root leave out for the thread with that id, or "".
type Veil = func(tid int) string

// A Guide says whether the thread with that id takes the detour, and has then made the folder.
type Guide = func(tid int, name string) bool

// firstDetourInode is past those of the volume's own files.
const firstDetourInode = maxInodes

func (f appFileSystem) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	status := f.fileSystem.Lookup(cancel, in, name, out)
	index := slices.Index(f.opts.Detours.Names, name)
	if !status.Ok() || out.NodeId != 0 || in.NodeId != rootInode || index < 0 {
		return status
	}
	out.SetEntryTimeout(0) // the next thread may get another answer
	for guide := range f.opts.Detours.Guides.all {
		if guide(int(in.Pid), name) {
			out.NodeId = firstDetourInode + uint64(index)
			out.Attr = f.detourAttr(out.NodeId)
		}
	}
	return fuse.OK
}

func (f appFileSystem) detourTarget(number uint64) string {
	return path.Join(f.opts.Detours.Dir, f.opts.Detours.Names[number-firstDetourInode])
}

func (f appFileSystem) detourAttr(number uint64) fuse.Attr {
	owner := fuse.Owner{Uid: uint32(f.opts.UID), Gid: uint32(f.opts.UID)}
	return fuse.Attr{Ino: number, Mode: unix.S_IFLNK | 0o777, Nlink: 1, Size: uint64(len(f.detourTarget(number))), Owner: owner}
}

func (f appFileSystem) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	if in.NodeId < firstDetourInode {
		return f.fileSystem.Readlink(cancel, in)
	}
	return []byte(f.detourTarget(in.NodeId)), fuse.OK
}

func (f appFileSystem) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if in.NodeId < firstDetourInode {
		return f.fileSystem.GetAttr(cancel, in, out)
	}
	out.Attr = f.detourAttr(in.NodeId)
	return fuse.OK
}

func (f appFileSystem) Statx(cancel <-chan struct{}, in *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	if in.NodeId < firstDetourInode {
		return f.fileSystem.Statx(cancel, in, out)
	}
	out.Statx = statxOf(f.detourAttr(in.NodeId))
	return fuse.OK
}
