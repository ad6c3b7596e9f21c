package volume

import (
	"maps"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const maxListedNames = 1 << 20

func (f *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.view(in.NodeId, func(*node) error {
		f.lastDir++
		out.Fh = f.lastDir
		return nil
	})
}

// ReadDir serves a listing taken at offset 0, so that offsets hold while names come and go.
func (f *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.view(in.NodeId, func(dir *node) (err error) {
		listing := f.dirs[in.Fh]
		if in.Offset == 0 || listing == nil {
			if listing, err = f.list(dir); err != nil {
				return err
			}
			f.keepListing(in.Fh, listing)
		}
		at := in.Offset
		for at < uint64(len(listing)) && out.AddDirEntry(listing[at]) {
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
		{Name: ".", Ino: dir.number, Mode: unix.S_IFDIR},
		{Name: "..", Ino: dir.parent, Mode: unix.S_IFDIR},
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		listing = append(listing, fuse.DirEntry{Name: name, Ino: names[name].inode, Mode: uint32(names[name].kind) << 12})
	}
	return listing, nil
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dropListing(in.Fh)
}
