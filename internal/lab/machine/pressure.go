package machine

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// unifiedBesideV1 is where cgroup v2 is, without controllers, on a machine that uses version 1.
const unifiedBesideV1 = "/sys/fs/cgroup/unified"

// Gauge tells how long this process, and all that it starts, have waited for processors and disks. Other programs' waits do not count.
type Gauge struct {
	cgroup
	isOwn bool
}

// NewGauge watches the processes that are started from now on. Under cgroup v2 it watches
// the whole of this process's group, whose controllers the nodes need, so run it under `systemd-run --scope`.
func NewGauge() (*Gauge, error) {
	g, err := ownCgroup("cpu")
	if err != nil || !g.v1 {
		return &Gauge{cgroup: g}, err
	}
	if _, err := os.Stat(unifiedBesideV1); err != nil {
		return &Gauge{cgroup: g}, nil // version 1 counts no waits
	}
	groups, err := ownGroups()
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 })
	g = cgroup{dir: filepath.Join(unifiedBesideV1, groups[max(at, 0)].Path)}
	g.removeStale()
	if err = g.descend(); err == nil {
		err = enter(g.dir)
	}
	if err != nil {
		return nil, fmt.Errorf("measure starvation with a cgroup: %w", err)
	}
	return &Gauge{g, true}, nil
}

// removeStale deletes the groups beneath g of runs that were killed.
func (g *cgroup) removeStale() {
	entries, _ := os.ReadDir(g.dir)
	for _, entry := range entries {
		var pid int
		if _, err := fmt.Sscanf(entry.Name(), runPrefix+"%d", &pid); err == nil && (pid == os.Getpid() || unix.Kill(pid, 0) == unix.ESRCH) {
			_ = unix.Rmdir(filepath.Join(g.dir, entry.Name())) // refused while a process is left in it
		}
	}
}

// Reading has a Gauge's totals so far. One that the kernel does not give is zero, which excuses nothing.
type Reading struct {
	// Processors and Disks say for how long some task has waited for each.
	Processors, Disks time.Duration
	// Taken is the time that anybody, the machine's host too, has taken on this process's cores. Own is the watched processes' part.
	Taken, Own time.Duration
}

// Read returns the totals.
func (g *Gauge) Read() Reading {
	return Reading{g.micros("cpu.pressure", "total="), g.micros("io.pressure", "total="), takenOnOwnCores(), g.micros("cpu.stat", "usage_usec")}
}

func (g *Gauge) micros(file, label string) time.Duration {
	text, _ := os.ReadFile(filepath.Join(g.dir, file))
	_, total, _ := strings.Cut(string(text), label)
	var micros int64
	_, _ = fmt.Sscan(total, &micros)
	return time.Duration(micros) * time.Microsecond
}

func takenOnOwnCores() (taken time.Duration) {
	var own unix.CPUSet
	_ = unix.SchedGetaffinity(0, &own) // fails only for another process
	stat, _ := processorStat()
	for number, cpu := range stat.CPU {
		if totals := totalsOf(cpu); own.IsSet(int(number)) {
			taken += totals.Busy + totals.Steal
		}
	}
	return taken
}

// Close waits until the processes that it watched have ended.
func (g *Gauge) Close() error {
	if !g.isOwn {
		return nil
	}
	return g.leave()
}
