package volume

import (
	"cmp"
	"slices"
	"sort"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	maxListedNames = 1 << 20
	// Offsets begin above those of earlier releases, which were positions, so that a wake can tell them apart.
	dotOffset, dotDotOffset = 1 << 32, 1<<32 + 1
)

func (f *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.view(in.NodeId, func(*node) error {
		f.lastDir++
		out.Fh = f.lastDir
		return nil
	})
}

// nameOffset is where a walk goes on after a name. It follows from the name alone, so it holds in
// any listing of any mount, whichever names have come and gone.
func nameOffset(name string) uint64 { return dotDotOffset + 1 + xxh3.HashString(name)>>2 }

// ReadDir serves a listing that it takes at offset 0, or when the handle has none.
func (f *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	var veiled []string
	if in.NodeId == rootInode && f.opts.Veils != nil {
		for veil := range f.opts.Veils.all {
			veiled = append(veiled, veil(int(in.Pid)))
		}
	}
	return f.view(in.NodeId, func(dir *node) (err error) {
		listing := f.dirs[in.Fh]
		if in.Offset == 0 || listing == nil {
			if listing, err = f.list(dir); err != nil {
				return err
			}
			f.keepListing(in.Fh, listing)
		}
		at := sort.Search(len(listing), func(i int) bool { return listing[i].Off > in.Offset })
		for at < len(listing) && (slices.Contains(veiled, listing[at].Name) || out.AddDirEntry(listing[at])) {
			at++
		}
		return nil
	})
}

// keepListing remembers a handle's listing, within a bound that a program with
// many open folders cannot pass. A handle that lost its listing takes a new one.
func (f *fileSystem) keepListing(handle uint64, listing []fuse.DirEntry) {
	f.dropListing(handle)
	for other := range f.dirs {
		if f.listedNames+len(listing) <= maxListedNames {
			break
		}
		f.dropListing(other)
	}
	f.dirs[handle] = listing
	f.listedNames += len(listing)
}

func (f *fileSystem) dropListing(handle uint64) {
	f.listedNames -= len(f.dirs[handle])
	delete(f.dirs, handle)
}

func (f *fileSystem) list(dir *node) ([]fuse.DirEntry, error) {
	names, err := f.store.list(dir.number)
	if err != nil {
		return nil, err
	}
	for name, p := range dir.names {
		setEntry(names, name, p.value)
	}
	if dir.number == rootInode {
		delete(names, f.opts.Unlisted)
	}
	listing := []fuse.DirEntry{
		{Name: ".", Ino: dir.number, Mode: unix.S_IFDIR, Off: dotOffset},
		{Name: "..", Ino: dir.parent, Mode: unix.S_IFDIR, Off: dotDotOffset},
	}
	for name, e := range names {
		listing = append(listing, fuse.DirEntry{Name: name, Ino: e.inode, Mode: uint32(e.kind) << 12, Off: nameOffset(name)})
	}
	slices.SortFunc(listing, func(a, b fuse.DirEntry) int { return cmp.Compare(a.Off, b.Off) })
	return listing, nil
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dropListing(in.Fh)
}
