package volume

import (
	"strings"
	"time"
)

// sparedLife is how long a folder that has taken the spared one's place may go unnoticed.
const sparedLife = time.Second

// spared is what the files in MountOptions.SparedFolder hold. It is zero while the volume is far from its quota.
type spared struct {
	folder uint64
	bytes  int64
	readAt time.Time
}

// note must be told of every change, or the room that a deletion seems to make would cancel a debt.
func (s *spared) note(n *node, bytes int64) {
	if n.parent == s.folder && s.folder != 0 {
		s.bytes = max(0, s.bytes+bytes)
	}
}

func (f *fileSystem) readSpared() {
	if f.opts.SparedFolder == "" || f.quotaBytes == 0 || f.quotaBytes-f.usedBytes >= 2*maxDirtyBytes {
		f.spared = spared{}
	} else if time.Since(f.spared.readAt) >= sparedLife {
		f.spared = spared{readAt: time.Now()}
		f.spared.folder, f.spared.bytes = f.measure(f.opts.SparedFolder)
	}
}

// measure counts only what it can read. Damage is reported by the store.
func (f *fileSystem) measure(path string) (folder uint64, bytes int64) {
	dir := f.nodes[rootInode]
	for name := range strings.SplitSeq(path, "/") {
		if dir, _ = f.child(dir, name); dir == nil || !dir.isDir() {
			return 0, 0
		}
	}
	entries, _ := f.list(dir)
	for _, entry := range entries {
		if n, _ := f.child(dir, entry.Name); n != nil && n.isFile() {
			bytes += n.cost()
		}
	}
	return dir.number, bytes
}
