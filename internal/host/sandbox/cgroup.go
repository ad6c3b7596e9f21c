package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/stub"
)

const (
	cpuPeriodMicros = 100_000
	// maxIdleCgroups bounds the boxes' cgroups that are kept for reuse, each with a few cells'. A memory cgroup is slow
	// to make, and once removed it lingers for as long as any page it read is cached.
	maxIdleCgroups = 96
)

var errNoCPU = errors.New("the node's cgroup lacks the cpu controller, so it cannot limit or share out CPU time: " +
	"start the node under `systemd-run --scope -p Delegate=yes`")

// cgroupTree is the folder beneath the node's own cgroup that holds one cgroup for
// each box. Its methods, and those of its cgroups, do nothing on nil.
type cgroupTree struct {
	layout  cgroupLayout
	name    string
	offered []string // the controllers
	noCPU   bool     // the cpu controller is missing
	next    atomic.Int64
	idle    chan *cgroup
}

type cgroup struct {
	tree   *cgroupTree
	name   string       // relative to the node's own cgroup
	limits Limits       // in force
	home   chan *cgroup // where it waits for its next use

	// Of one that holds others.
	idle  chan *cgroup
	pools map[string]*cgroup
	// earlierCPU is what its former tenants have used.
	earlierCPU time.Duration
}

// take returns a cgroup for a box.
func (t *cgroupTree) take() (*cgroup, error) {
	if t == nil {
		return nil, nil
	}
	return takeIdle(t.idle, func() (*cgroup, error) { return t.makeParent(fmt.Sprint(t.name, "/", t.next.Add(1))) })
}

// takeChild returns a cgroup for a cell.
func (g *cgroup) takeChild() (*cgroup, error) {
	if g == nil {
		return nil, nil
	}
	return takeIdle(g.idle, func() (*cgroup, error) { return g.tree.make(fmt.Sprint(g.name, "/", g.tree.next.Add(1))) })
}

func takeIdle(idle chan *cgroup, fresh func() (*cgroup, error)) (*cgroup, error) {
	select {
	case g := <-idle:
		return g, nil
	default:
	}
	g, err := fresh()
	if err == nil {
		g.home = idle
	}
	return g, err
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
	g.idle, g.pools = make(chan *cgroup, len(app.Parts)+1), map[string]*cgroup{}
	return g, nil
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
	if next.MemoryBytes < 256<<20 || next.Processes < 64 || next.CPUs > 0 {
		next = Limits{}
	}
	if g.limit(next) == nil && (g.idle != nil || !g.outOfMemory()) { // a parent's count is not used
		select {
		case g.home <- g:
			return
		default:
		}
	}
	_ = g.tree.layout.remove(g.name) // tried again when the tree is closed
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
