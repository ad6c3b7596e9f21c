package volume

import (
	"maps"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	maxListedNames = 1 << 20
	// listingFlag is how the helper, which is root, opens a folder to have only its hinted names listed.
	listingFlag = unix.O_DSYNC
	// hintedHandle marks such a handle.
	hintedHandle = 1 << 63
)

func (f *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.view(in.NodeId, func(*node) error {
		f.lastDir++
		if out.Fh = f.lastDir; in.Uid == 0 && in.Flags&listingFlag != 0 {
			out.Fh |= hintedHandle
		}
		return nil
	})
}

func (f *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if in.Fh&hintedHandle != 0 {
		return fuse.OK // names alone are of no use to the helper
	}
	return f.readDir(in, out.AddDirEntry)
}

// ReadDirPlus hands the kernel inodes only for the helper. A sleep visits each that the kernel holds.
// Its entries are five times as long, so only a database's volume, which is seldom listed, has it.
func (f *fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if in.Fh&hintedHandle == 0 {
		return f.readDir(in, func(e fuse.DirEntry) bool { return out.AddDirLookupEntry(e) != nil })
	}
	return f.view(in.NodeId, func(dir *node) error {
		names := f.learner.hinted(dir.number)
		for at := in.Offset; at < uint64(len(names)); at++ {
			n, err := f.child(dir, names[at])
			if n == nil || err != nil { // a lookup meets the error again
				continue
			}
			entry := out.AddDirLookupEntry(fuse.DirEntry{Name: names[at], Ino: n.number, Mode: n.mode, Off: at + 1})
			if entry == nil {
				break
			}
			f.hand(dir, names[at], n, entry)
			f.learner.lookedUp(dir.number, names[at], n.number)
		}
		return nil
	})
}

// readDir serves a listing taken at offset 0, so that offsets hold while names come and go.
func (f *fileSystem) readDir(in *fuse.ReadIn, add func(fuse.DirEntry) (fits bool)) fuse.Status {
	return f.view(in.NodeId, func(dir *node) (err error) {
		listing := f.dirs[in.Fh]
		if in.Offset == 0 || listing == nil {
			if listing, err = f.list(dir); err != nil {
				return err
			}
			f.keepListing(in.Fh, listing)
		}
		at := in.Offset
		for at < uint64(len(listing)) && add(listing[at]) {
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
