package sandbox

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxIdleCgroups bounds the boxes' empty cgroups kept for reuse. A memory cgroup is slow
// to make, and once removed it lingers for as long as any page it read is cached.
const maxIdleCgroups = 96

// cgroupTree is the folder beneath the node's own cgroup that holds one cgroup for each
// box, and in it one for each cell. Its methods, and those of its cgroups, do nothing on nil.
type cgroupTree struct {
	layout  cgroupLayout
	name    string
	offered []string // controllers
	next    atomic.Int64
	idle    chan *boxCgroup
}

func (t *cgroupTree) noCPU() bool { return !slices.Contains(t.offered, "cpu") }

// cgroup is a cell's.
type cgroup struct {
	cgroupFolder
	box    *boxCgroup
	limits Limits // in force
}

func (g *boxCgroup) take() (*cgroup, error) {
	if g == nil {
		return nil, nil
	}
	select {
	case child := <-g.idle:
		return child, nil
	default:
	}
	child, layout := &cgroup{cgroupFolder: g.tree.nameIn(g.name), box: g}, g.tree.layout
	for controller := range layout.dirs {
		if layout.isOfBox(controller) {
			continue
		}
		if err := os.MkdirAll(child.path(controller, ""), 0o755); err != nil {
			return nil, errors.Join(err, layout.remove(child.name))
		}
	}
	return child, nil
}

func (t *cgroupTree) close() error {
	if t == nil {
		return nil
	}
	return t.layout.remove(t.name)
}

// release gives back a cgroup whose processes are gone.
func (g *cgroup) release() {
	if g == nil {
		return
	}
	// The count of kills cannot be reset. Roomy limits stay, since they leave the next
	// stub alone and the next tenant is likely to want the same.
	next := g.limits
	if next.MemoryBytes < 256<<20 || next.Processes < 64 || next.CPUs > 0 && g.tree.layout.unified {
		next = Limits{}
	}
	if g.outOfMemory() || g.limit(next) != nil || !offer(g.box.idle, g) {
		g.remove()
	}
}

// offer reports whether the pool had room for the item.
func offer[T any](pool chan<- T, item T) bool {
	select {
	case pool <- item:
		return true
	default:
		return false
	}
}

// limit writes only what changes.
func (g *cgroup) limit(l Limits) error {
	if g == nil {
		return nil
	}
	old := g.settings(g.limits)
	for path, value := range g.settings(l) {
		if value != old[path] {
			if err := writeControl(path, value); err != nil {
				g.limits = Limits{MemoryBytes: 1, CPUs: 1, Processes: 1} // unknown, so release resets them all
				return err
			}
		}
	}
	g.limits = l
	return nil
}

// settings returns the content of each control file, by path.
func (g *cgroup) settings(l Limits) map[string]string {
	settings := map[string]string{g.path("pids", "pids.max"): orUnlimited(int64(l.Processes), "max")}
	if g.tree.layout.unified {
		settings[g.path("memory", "memory.max")] = orUnlimited(l.MemoryBytes, "max")
		if !g.tree.noCPU() {
			path, value := g.quotaSetting(l.CPUs) // for runtimes to read
			settings[path] = value
		}
	} else {
		settings[g.path("memory", "memory.limit_in_bytes")] = orUnlimited(l.MemoryBytes, "-1")
	}
	return settings
}

func orUnlimited(value int64, unlimited string) string {
	if value <= 0 {
		return unlimited
	}
	return strconv.FormatInt(value, 10)
}

func (g *cgroup) outOfMemory() bool {
	if g == nil {
		return false
	}
	file := "memory.oom_control"
	if g.tree.layout.unified {
		file = "memory.events"
	}
	events, _ := os.ReadFile(g.path("memory", file))
	_, count, found := bytes.Cut(events, []byte("\noom_kill "))
	return found && !bytes.HasPrefix(count, []byte("0"))
}

func writeControl(path, value string) error {
	file, err := openHandle(path, unix.O_WRONLY|unix.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}
