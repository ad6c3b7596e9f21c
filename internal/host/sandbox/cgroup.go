package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

const cpuPeriodMicros = 100_000

var errNoCPU = errors.New("the node's cgroup lacks the cpu controller, so it cannot limit or share out CPU time: " +
	"start the node under `systemd-run --scope -p Delegate=yes`")

// cgroupTree is the folder beneath the node's own cgroup that holds one cgroup for
// each box. Its methods, and those of its cgroups, do nothing on nil.
//
// No cgroup is used twice: it keeps its counters, and the charges for all that it has cached.
type cgroupTree struct {
	layout  cgroupLayout
	name    string
	offered []string // the controllers
	noCPU   bool     // the cpu controller is missing
	next    atomic.Int64
	whole   cgroup

	removing sync.Mutex // each removal takes the kernel's one lock of all cgroups, which new boxes need too
	removals sync.WaitGroup
}

type cgroup struct {
	tree   *cgroupTree
	name   string             // relative to the node's own cgroup
	limits Limits             // in force
	pools  map[string]*cgroup // of one that holds others
}

// take returns a new cgroup for a box.
func (t *cgroupTree) take() (*cgroup, error) {
	if t == nil {
		return nil, nil
	}
	return t.makeParent(fmt.Sprint(t.name, "/", t.next.Add(1)))
}

// takeChild returns a new cgroup for a cell.
func (g *cgroup) takeChild() (*cgroup, error) {
	if g == nil {
		return nil, nil
	}
	return g.tree.make(fmt.Sprint(g.name, "/", g.tree.next.Add(1)))
}

func (t *cgroupTree) make(name string) (*cgroup, error) {
	if err := t.layout.mkdir(name); err != nil {
		return nil, errors.Join(err, t.layout.remove(name))
	}
	return &cgroup{tree: t, name: name}, nil
}

func (t *cgroupTree) makeParent(name string) (*cgroup, error) {
	g, err := t.make(name)
	if err != nil {
		return nil, err
	}
	if t.layout.unified {
		if err := handDown(g.path("memory", ""), t.offered); err != nil {
			return nil, errors.Join(err, t.layout.remove(name))
		}
	}
	g.pools = map[string]*cgroup{}
	return g, nil
}

// limitMemory bounds all boxes together. Calls must not overlap.
func (t *cgroupTree) limitMemory(bytes int64) error {
	if t == nil {
		return nil
	}
	return t.whole.limit(Limits{MemoryBytes: bytes})
}

func (t *cgroupTree) close() error {
	if t == nil {
		return nil
	}
	t.removals.Wait()
	return t.layout.remove(t.name)
}

// release removes a cgroup whose processes are gone, in the background: a wake may be waiting for their end.
func (g *cgroup) release() {
	if g == nil {
		return
	}
	g.tree.removals.Go(func() {
		g.tree.removing.Lock()
		defer g.tree.removing.Unlock()
		_ = g.tree.layout.remove(g.name) // tried again with its parent, and when the tree is closed
	})
}

func (g *cgroup) path(controller, file string) string {
	return filepath.Join(g.tree.layout.dirs[controller], g.name, file)
}

// limit writes only what changes: setting a CPU quota visits every cgroup of the machine.
func (g *cgroup) limit(l Limits) error {
	if g == nil {
		return nil
	}
	if l.CPUs > 0 && g.tree.noCPU {
		return errNoCPU
	}
	old := g.settings(g.limits)
	for path, value := range g.settings(l) {
		if value != old[path] {
			if err := writeControl(path, value); err != nil {
				g.limits = Limits{MemoryBytes: 1, CPUs: 1, Processes: 1} // unknown, so the next change writes them all
				return err
			}
		}
	}
	g.limits = l
	return nil
}

// settings returns the content of each control file, by path.
func (g *cgroup) settings(l Limits) map[string]string {
	quota := int64(0)
	if l.CPUs > 0 {
		quota = max(int64(l.CPUs*cpuPeriodMicros), 1000) // the kernel's least
	}
	settings := map[string]string{g.path("pids", "pids.max"): orUnlimited(int64(l.Processes), "max")}
	if g.tree.layout.unified {
		settings[g.path("memory", "memory.max")] = orUnlimited(l.MemoryBytes, "max")
		settings[g.path("cpu", "cpu.max")] = fmt.Sprint(orUnlimited(quota, "max"), " ", cpuPeriodMicros)
	} else {
		settings[g.path("memory", "memory.limit_in_bytes")] = orUnlimited(l.MemoryBytes, "-1")
		settings[g.path("cpu", "cpu.cfs_quota_us")] = orUnlimited(quota, "-1")
	}
	return settings
}

func orUnlimited(value int64, unlimited string) string {
	if value <= 0 {
		return unlimited
	}
	return strconv.FormatInt(value, 10)
}

func (g *cgroup) outOfMemory() bool { return g.memoryKills() > 0 }

func (g *cgroup) memoryKills() int {
	if g == nil {
		return 0
	}
	events, _ := os.ReadFile(g.killsPath())
	return parseKills(events)
}

func (g *cgroup) killsPath() string {
	if g.tree.layout.unified {
		return g.path("memory", "memory.events")
	}
	return g.path("memory", "memory.oom_control")
}

func parseKills(events []byte) int {
	_, rest, _ := bytes.Cut(events, []byte("\noom_kill "))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	count, _ := strconv.Atoi(string(line))
	return count
}

// joiner starts a stub inside a cgroup. Moving a running process there instead would
// wait for an RCU grace period, which takes longer than a whole wake. Its files are
// opened beforehand, because the cell's root does not show them.
type joiner struct {
	dir          *os.File   // version 2: for CLONE_INTO_CGROUP
	enter, leave []*os.File // version 1: the forking thread moves itself
}

func (g *cgroup) open(opts *stub.Options) (*joiner, error) {
	j := &joiner{}
	if g == nil {
		return j, nil
	}
	if g.tree.layout.unified {
		dir, err := openHandle(g.path("memory", ""), unix.O_DIRECTORY)
		j.dir, opts.Cgroup = dir, dir
		return j, err
	}
	for controller, own := range g.tree.layout.dirs {
		enter, enterErr := openHandle(g.path(controller, "tasks"), unix.O_WRONLY)
		leave, leaveErr := openHandle(own+"/tasks", unix.O_WRONLY)
		j.enter, j.leave = append(j.enter, enter), append(j.leave, leave)
		if err := errors.Join(enterErr, leaveErr); err != nil {
			j.close()
			return nil, err
		}
	}
	return j, nil
}

func (j *joiner) during(start func() (*stub.Init, error)) (*stub.Init, error) {
	defer func() { _ = moveThread(j.leave) }() // at worst the thread leaves by ending
	if err := moveThread(j.enter); err != nil {
		return nil, err
	}
	return start()
}

func moveThread(tasks []*os.File) error {
	for _, file := range tasks {
		if _, err := file.WriteString("0"); err != nil {
			return fmt.Errorf("join cgroup: %w", err)
		}
	}
	return nil
}

func (j *joiner) close() {
	for _, file := range append(append(j.enter, j.leave...), j.dir) {
		_ = file.Close()
	}
}

func writeControl(path, value string) error {
	file, err := openHandle(path, unix.O_WRONLY|unix.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}
