package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Usage is what all the cells of a box have used, also those that have ended. Without cgroups it has no CPU and no memory.
type Usage struct {
	// Ran is how long any cell was claimed, and IsIdle that none is now.
	Ran    time.Duration
	IsIdle bool
	CPU    time.Duration
	// MemoryBytes is what they have now, and no file holds.
	MemoryBytes int64
	// Unread says that a zero may stand for a count that could not be read.
	Unread bool
}

// ranUntil needs mu.
func (s *shares) ranUntil(now time.Time) time.Duration {
	if len(s.tenants) == 0 {
		return s.ran
	}
	return s.ran + now.Sub(s.changedAt)
}

// Usage reports false once the box is closed.
func (b *Box) Usage(withMemory bool) (used Usage, _ bool) {
	b.mu.Lock()
	g, isClosed := b.cgroup, b.isClosed
	used.Ran, used.IsIdle = b.ranUntil(time.Now()), len(b.tenants) == 0
	b.mu.Unlock()
	if g == nil {
		return used, !isClosed
	}
	var err error
	if used.CPU, err = g.readCPU(); withMemory && !used.IsIdle {
		names := []string{"total_rss", "total_shmem"} // version 1 has the children's under these
		if g.tree.layout.unified {
			names = []string{"anon", "shmem"}
		}
		var memoryErr error
		used.MemoryBytes, memoryErr = g.sumOfMemory(names...)
		used.Unread = isUnread(memoryErr)
	}
	used.Unread = used.Unread || isUnread(err)
	b.mu.Lock() // not held meanwhile, since a part that wakes needs it
	defer b.mu.Unlock()
	return used, !b.isClosed // the cgroup may have gone meanwhile
}

func (g *cgroup) sumOfMemory(names ...string) (sum int64, _ error) {
	stat, err := os.ReadFile(g.path("memory", "memory.stat"))
	for line := range strings.Lines(string(stat)) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(names, name) {
			bytes, _ := strconv.ParseInt(value, 10, 64)
			sum += bytes
		}
	}
	return sum, err
}

// isUnread is false for a count that this kernel does not keep.
func isUnread(err error) bool { return err != nil && !errors.Is(err, fs.ErrNotExist) }
