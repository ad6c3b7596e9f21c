package sandbox

import (
	"fmt"
	"os"
)

// tenantOOMScore has the kernel kill the largest tenant, and never the node, when a whole machine runs out of memory.
const tenantOOMScore = "1000"

// putFirstInLine replaces whatever protection the cell has inherited from the node.
func (c *Cell) putFirstInLine() error {
	return os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", c.Init.PID()), []byte(tenantOOMScore), 0)
}

// ResidentBytes returns the memory of the cell that no file holds, or 0 if it has no cgroup.
func (c *Cell) ResidentBytes() int64 {
	if c.cgroup == nil {
		return 0
	}
	bytes, _ := c.cgroup.sumOfMemory("rss", "anon", "shmem")
	return bytes
}
