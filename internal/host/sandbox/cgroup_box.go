package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewell/internal/app"
)

const cpuPeriodMicros = 100_000

var errNoCPU = errors.New("the node's cgroup lacks the cpu controller, so it cannot limit or share out CPU time: " +
	"start the node under `systemd-run --scope -p Delegate=yes`")

// boxCgroup is the parent of a box's cells. It limits and counts the CPU time of them all.
type boxCgroup struct {
	cgroupFolder
	idle chan *cgroup // its children that no cell has

	mu   sync.Mutex
	cpus float64 // in force
}

func (t *cgroupTree) take() (*boxCgroup, error) {
	if t == nil {
		return nil, nil
	}
	select {
	case g := <-t.idle:
		return g, nil
	default:
	}
	g := &boxCgroup{cgroupFolder: t.nameIn(t.name), idle: make(chan *cgroup, len(app.Parts)+1)}
	err := t.layout.mkdir(g.name)
	if err == nil && t.layout.unified {
		err = t.layout.handDown(g.name, t.offered)
	}
	if err != nil {
		return nil, errors.Join(err, t.layout.remove(g.name))
	}
	return g, nil
}

// release gives back the cgroup of a box whose cells are closed.
func (g *boxCgroup) release() {
	if g != nil && (g.limit(0) != nil || !offer(g.tree.idle, g)) {
		g.remove()
	}
}

// limit writes only a change: setting a CPU quota visits every cgroup of the machine.
func (g *boxCgroup) limit(cpus float64) error {
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if cpus == g.cpus {
		return nil
	} else if g.tree.noCPU() {
		return errNoCPU
	}
	err := writeControl(g.quotaSetting(cpus))
	if err == nil {
		g.cpus = cpus
	}
	return err
}

func (g *boxCgroup) hasQuota() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.cpus > 0
}

func (f cgroupFolder) quotaSetting(cpus float64) (path, value string) {
	quota := int64(0)
	if cpus > 0 {
		quota = max(int64(cpus*cpuPeriodMicros), 1000) // the kernel's least
	}
	if f.tree.layout.unified {
		return f.path("cpu", "cpu.max"), fmt.Sprint(orUnlimited(quota, "max"), " ", cpuPeriodMicros)
	}
	return f.path("cpu", "cpu.cfs_quota_us"), orUnlimited(quota, "-1")
}

// used returns the CPU time of all that has ever run in the cgroup, or 0 if the kernel does not tell.
func (g *boxCgroup) used() time.Duration {
	if g == nil {
		return 0
	}
	path, unit := g.path("cpuacct", "cpuacct.usage"), time.Nanosecond
	if g.tree.layout.unified {
		path, unit = g.path("cpu", "cpu.stat"), time.Microsecond
	}
	text, _ := os.ReadFile(path)
	first, _, _ := strings.Cut(strings.TrimPrefix(string(text), "usage_usec "), "\n")
	count, _ := strconv.ParseInt(first, 10, 64)
	return time.Duration(count) * unit
}

// cgroupFolder is one cgroup's place in each hierarchy.
type cgroupFolder struct {
	tree *cgroupTree
	name string // relative to the node's own cgroup
}

func (t *cgroupTree) nameIn(parent string) cgroupFolder {
	return cgroupFolder{t, fmt.Sprint(parent, "/", t.next.Add(1))}
}

func (f cgroupFolder) path(controller, file string) string {
	return filepath.Join(f.tree.layout.dirs[controller], f.name, file)
}

func (f cgroupFolder) remove() { _ = f.tree.layout.remove(f.name) } // tried again when the tree is closed

// LimitCPU bounds the cores that the box's cells use together. Zero lifts the bound.
func (b *Box) LimitCPU(cpus float64) error { return b.cgroup.limit(cpus) }

// CPU returns the time that the box's cells have used, those that are closed included.
func (b *Box) CPU() time.Duration { return max(b.cgroup.used()-b.cpuBefore, 0) }
