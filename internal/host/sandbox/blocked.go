package sandbox

import (
	"io/fs"
	"slices"
	"strings"

	"tidewell/internal/engine/proc"
)

// Blockage is one uninterruptible wait of one thread, as for a disk. Equal ones show that it has not run in between.
type Blockage struct {
	// Store is for the caller to set, if the cell is a database or a cache.
	Store    string
	thread   string
	switches uint64
}

// vforkWaits are where a parent waits for its child, for as long as the program likes.
var vforkWaits = []string{"kernel_clone", "wait_for_vfork_done"}

// Blockages lists the uninterruptible waits of the cell's threads.
func (c *Cell) Blockages() (found []Blockage) {
	const statusBytes = 64 << 10
	for member := range c.Members() {
		threads, _ := fs.ReadDir(member.root.FS(), member.pid+"/task")
		for _, thread := range threads {
			dir := "task/" + thread.Name()
			status := proc.Fields(member.readUpTo(dir+"/status", statusBytes))
			if strings.HasPrefix(status.Text("State"), "D") && !slices.Contains(vforkWaits, member.read(dir+"/wchan")) {
				found = append(found, Blockage{thread: thread.Name(), switches: status.Number("voluntary_ctxt_switches", 10)})
			}
		}
	}
	return found
}
