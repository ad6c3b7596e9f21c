package sandbox

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Usage is what all the cells of a box have used, also those that have ended. Without cgroups it has only Since.
type Usage struct {
	// Since is when the box was taken.
	Since time.Time
	CPU   time.Duration
	// MemoryBytes is what they have now, and no file holds.
	MemoryBytes int64
}

// Usage reports false once the box is closed.
func (b *Box) Usage(withMemory bool) (used Usage, _ bool) {
	b.mu.Lock()
	g, isClosed := b.cgroup, b.isClosed
	b.mu.Unlock()
	if used.Since = b.takenAt; g == nil {
		return used, !isClosed
	}
	total, _ := g.usedCPU()
	if withMemory {
		names := []string{"total_rss", "total_shmem"} // version 1 has the children's under these
		if g.tree.layout.unified {
			names = []string{"anon", "shmem"}
		}
		used.MemoryBytes = g.sumOfMemory(names...)
	}
	b.mu.Lock() // not held meanwhile, since a part that wakes needs it
	defer b.mu.Unlock()
	if b.isClosed { // the cgroup may have gone meanwhile
		return Usage{}, false
	}
	used.CPU = total
	return used, true
}

func (g *cgroup) sumOfMemory(names ...string) (sum int64) {
	stat, _ := os.ReadFile(g.path("memory", "memory.stat"))
	for line := range strings.Lines(string(stat)) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(names, name) {
			bytes, _ := strconv.ParseInt(value, 10, 64)
			sum += bytes
		}
	}
	return sum
}
