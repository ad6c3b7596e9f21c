package sandbox

import (
	"strconv"
	"time"

	"tidewell/internal/engine/proc"
	"tidewell/internal/wait"
)

const (
	// exiting is PF_EXITING, among a process's flags.
	exiting = 0x4
	// exitReportTime is ample for the stub to report a child that it has reaped.
	exitReportTime = time.Second
)

// MemoryKills returns how many of the cell's processes the kernel has killed for memory. It counts before it kills.
func (c *Cell) MemoryKills() int {
	var events [256]byte
	n, _ := c.kills.ReadAt(events[:], 0) // each request asks, so the file stays open
	if n == 0 {
		return c.cgroup.memoryKills()
	}
	return parseKills(events[:n])
}

// Crashed reports whether the main process has been killed or has failed. It knows as soon as the
// process's sockets close, which is before the stub does.
func (c *Cell) Crashed() bool {
	if root, err := c.OpenDir("/proc"); err == nil {
		defer root.Close()
		_, stat, err := proc.ParseStat(Member{root: root, pid: strconv.Itoa(c.Init.MainPID())}.read("stat"))
		if err == nil && !wait.Closed(c.Init.Ended()) {
			return stat[proc.StatFlags]&exiting != 0 && stat[proc.StatExitCode] != 0
		}
	}
	select {
	case <-c.Init.Ended():
		return c.Init.ExitCode() != 0
	case <-time.After(exitReportTime):
		return true
	}
}
