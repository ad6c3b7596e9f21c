package sandbox

import (
	"bytes"
	"fmt"
	"os"
)

// tenantOOMScore has the kernel kill the largest tenant, and never the node, when a whole machine runs out of memory.
// A build goes before any app.
const tenantOOMScore, buildOOMScore = "500", "1000"

// putInLine replaces whatever protection the cell has inherited from the node.
func (c *Cell) putInLine(score string) error {
	return os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", c.Init.PID()), []byte(score), 0)
}

// ResidentBytes returns the memory of the cell that no file holds, or 0 if it has no cgroup.
func (c *Cell) ResidentBytes() int64 {
	if c.cgroup == nil {
		return 0
	}
	bytes, _ := c.cgroup.sumOfMemory("rss", "anon", "shmem")
	return bytes
}

// StayedWithinLimit reports whether the cell is known never to have met its own limit on memory. A kill was then for the node's.
func (c *Cell) StayedWithinLimit() bool {
	if c.cgroup == nil {
		return false
	} else if c.cgroup.tree.layout.unified {
		events, _ := os.ReadFile(c.cgroup.path("memory", "memory.events"))
		return bytes.Contains(events, []byte("\nmax 0\n"))
	}
	count, _ := os.ReadFile(c.cgroup.path("memory", "memory.failcnt"))
	return string(count) == "0\n"
}
