package volume

import (
	"fmt"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// MoveAll gives one folder's names to another, without the five requests that each takes a program. No program may be using
// either. The paths are from the root, which is "". It leaves what a rename would refuse or replace, and all if a path is no folder's.
// The moves are durable only after a flush.
func (m *Mounted) MoveAll(from, to string) error {
	f := m.fs
	var listing []fuse.DirEntry
	var rename fuse.RenameIn
	f.view(rootInode, func(root *node) error {
		source, err := f.walk(root, from)
		if source == nil || !source.isDir() {
			return err
		}
		target, err := f.walk(root, to)
		if target == nil || !target.isDir() {
			return err
		}
		rename.NodeId, rename.Newdir, rename.Flags = source.number, target.number, unix.RENAME_NOREPLACE
		listing, err = f.list(source)
		return err
	})
	for _, e := range listing {
		// The kernel is what keeps a folder from being moved into itself.
		holdsTarget := strings.HasPrefix(to+"/", strings.TrimPrefix(from+"/"+e.Name+"/", "/"))
		if e.Name == "." || e.Name == ".." || holdsTarget || f.rename(&rename, e.Name, e.Name, commitLater) != fuse.OK {
			continue
		}
		for _, told := range []fuse.Status{f.server.EntryNotify(rename.NodeId, e.Name), f.server.EntryNotify(rename.Newdir, e.Name)} {
			if told != fuse.OK && told != fuse.ENOENT { // which says that it had not cached the name
				f.lose(fmt.Errorf("tell the kernel of a moved file: %w", unix.Errno(told)))
			}
		}
		f.expireModes([]uint64{e.Ino})
	}
	if len(listing) > 0 {
		f.expireModes([]uint64{rename.NodeId, rename.Newdir})
	}
	return f.failure()
}

func commitLater(*node, string, bool) error { return nil }

// walk follows no link, and returns nil if the path leads nowhere.
func (f *fileSystem) walk(n *node, path string) (_ *node, err error) {
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		if !n.isDir() {
			return nil, nil
		} else if n, err = f.child(n, name); n == nil {
			return nil, err
		}
	}
	return n, nil
}
