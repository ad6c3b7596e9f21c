package volume

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Stage is room for a second copy of a volume's data, which only some folders of its root may use.
// What is made in them does not count against the quota of the rest, and cannot be moved there.
type Stage struct {
	Folders []string
	// QuotaBytes bounds the whole volume, for their sake.
	QuotaBytes int64

	isOpen atomic.Bool
	bytes  atomic.Int64
	trees  map[uint64]*stagedTree // by inode; guarded by the mount's lock
}

// stagedTree is what one of the folders holds.
type stagedTree struct{ bytes int64 }

// Open lets any file use the room, and move. It is for the swap, while none of the tenant's programs runs.
func (s *Stage) Open() { s.isOpen.Store(true) }

// Bytes returns what the folders have gained.
func (s *Stage) Bytes() int64 { return s.bytes.Load() }

func (f *fileSystem) stage() *Stage {
	if f.opts.Stage == nil {
		return nil
	}
	return f.opts.Stage.Load()
}

func (s *Stage) isTop(parent uint64, name string) bool {
	return parent == rootInode && slices.Contains(s.Folders, name)
}

func (s *Stage) adopt(inode uint64, tree *stagedTree) {
	if s.trees == nil {
		s.trees = map[uint64]*stagedTree{}
	}
	s.trees[inode] = tree
}

// isStaged reports whether a name in that folder would be.
func (f *fileSystem) isStaged(s *Stage, parent uint64, name string) bool {
	if dir := f.nodes[parent]; s.trees[parent] == nil && dir != nil && dir.links > 0 && s.isTop(dir.parent, dir.name) {
		s.adopt(parent, new(stagedTree)) // an earlier restore has left it
	}
	return s.trees[parent] != nil || s.isTop(parent, name)
}

// roomFor is room for a file that may be staged.
func (f *fileSystem) roomFor(g growth) (quota, disk int64) {
	quota, disk = f.room()
	s := f.stage()
	if s == nil || f.quotaBytes == 0 {
		return quota, disk
	}
	if isNew := g.inode == 0 || g.inode > f.lastInode; s.trees[g.inode] != nil || isNew && f.isStaged(s, g.parent, g.name) {
		quota = s.QuotaBytes - f.usedBytes
	}
	return quota, disk
}

// quotaLeft is for the files that are not staged.
func (f *fileSystem) quotaLeft() int64 {
	switch s := f.stage(); {
	case s == nil:
		return f.quotaBytes - f.usedBytes
	case s.isOpen.Load():
		return s.QuotaBytes - f.usedBytes
	default:
		return min(f.quotaBytes+s.Bytes(), s.QuotaBytes) - f.usedBytes
	}
}

// stageNew precedes the count of a new inode.
func (f *fileSystem) stageNew(n *node) {
	if s := f.stage(); s != nil && f.isStaged(s, n.parent, n.name) {
		s.adopt(n.number, cmp.Or(s.trees[n.parent], new(stagedTree)))
	}
}

// countStaged reports whether the inode is staged.
func (f *fileSystem) countStaged(n *node, bytes int64) bool {
	s := f.stage()
	if s == nil || s.trees[n.number] == nil {
		return false
	}
	s.trees[n.number].bytes += bytes
	s.bytes.Add(bytes)
	return true
}

// checkStaysOnItsSide refuses an inode a name across the stage's edge, so that a program copies it instead.
// No tenant names a database's files, so there a whole folder may leave, and then counts with the rest.
func (f *fileSystem) checkStaysOnItsSide(n *node, parent uint64, name string) error {
	s := f.stage()
	if s == nil || s.isOpen.Load() {
		return nil
	}
	switch tree := s.trees[n.number]; {
	case (tree != nil) == f.isStaged(s, parent, name):
	case tree != nil && f.cachesWrites() && s.isTop(n.parent, n.name):
		s.bytes.Add(-tree.bytes)
		maps.DeleteFunc(s.trees, func(_ uint64, other *stagedTree) bool { return other == tree })
	default:
		return refusal(unix.EXDEV)
	}
	return nil
}
