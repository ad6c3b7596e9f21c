package sandbox

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/wait"
)

// clockTick is the unit of times in /proc.
const clockTick = 10 * time.Millisecond

// Member is a process of a cell. Its methods return zero once it has ended.
type Member struct {
	root  *os.Root
	pid   string
	sight *proc.Sight
}

// Members yields the cell's processes, the stub among them. Each is valid during its turn.
func (c *Cell) Members() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		root, err := c.OpenDir("/proc")
		if err != nil {
			return // the cell has ended
		}
		defer root.Close()
		dir, err := root.Open(".")
		if err != nil {
			return
		}
		defer dir.Close()
		names, _ := dir.Readdirnames(-1) // within a root, ReadDir would stat each of the kernel's files
		sight := proc.SightOf(c.Init.PID())
		for _, name := range names {
			if _, err := strconv.Atoi(name); err == nil && !yield(Member{root, name, sight}) {
				return
			}
		}
	}
}

func (m Member) read(name string) string { return m.readUpTo(name, 1024) }

func (m Member) readUpTo(name string, bytes int64) string {
	file, err := m.root.Open(m.pid + "/" + name)
	if err != nil {
		return ""
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, bytes))
	return string(text)
}

// Title returns the start of the process's command line.
func (m Member) Title() string { return m.read("cmdline") }

// PIDs returns the pids of the process and of its parent, as the cell sees them.
func (m Member) PIDs() (own, parent int) {
	own, _ = strconv.Atoi(m.pid)
	if _, stat, err := proc.ParseStat(m.read("stat")); err == nil {
		parent = int(stat[proc.StatParent])
	}
	return own, parent
}

// Catches reports whether the process has a handler for the signal.
func (m Member) Catches(signal syscall.Signal) bool {
	_, stat, err := proc.ParseStat(m.read("stat"))
	return err == nil && stat[proc.StatCaughtSignals]&(1<<(signal-1)) != 0
}

// IsAtWork is proc.IsAtWork for the main thread.
func (m Member) IsAtWork() bool { return proc.IsAtWork(m.read) }

// IsStopped reports whether a signal has stopped the process.
func (m Member) IsStopped() bool { return strings.Contains(m.read("status"), "\nState:\tT") }

// MainIsWaiting reports whether the first thread of the main process waits for something to do.
func (c *Cell) MainIsWaiting() bool {
	root, err := c.OpenDir("/proc")
	if err != nil {
		return false
	}
	defer root.Close()
	return strings.Contains(Member{root: root, pid: strconv.Itoa(c.Init.MainPID())}.read("status"), "\nState:\tS")
}

// MapsAny reports whether the process maps a file whose name, as /proc shows it, matches. One whose list cannot be read may.
func (m Member) MapsAny(matches func(name string) bool) bool {
	unread := func(err error) bool {
		return err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ESRCH)
	}
	file, err := m.root.Open(m.pid + "/maps")
	if err != nil {
		return unread(err)
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		if name := m.sight.NameIn(lines.Text()); name != "" && matches(name) {
			return true
		}
	}
	return unread(lines.Err())
}

// heldPaths lists the files that the cell's processes map or have open, and their working folders.
func (c *Cell) heldPaths() []string {
	paths, _ := c.holdings(nil)
	return paths
}

// holdings is heldPaths, and in the same pass asks of each process whether it MapsAny that matches, unless that is nil.
func (c *Cell) holdings(matches func(name string) bool) (paths []string, mapsAny bool) {
	held := map[string]bool{}
	note := func(name string) {
		if strings.HasPrefix(name, "/") && !strings.HasSuffix(name, proc.DeletedSuffix) {
			held[name] = true
		}
	}
	for m := range c.Members() {
		unread := m.MapsAny(func(name string) bool {
			note(name)
			mapsAny = mapsAny || matches != nil && matches(name)
			return false
		})
		mapsAny = mapsAny || matches != nil && unread
		workDir, _ := m.root.Readlink(m.pid + "/cwd")
		note(workDir)
		for name := range m.openFiles {
			note(name)
		}
	}
	return slices.Collect(maps.Keys(held)), mapsAny
}

// openFiles yields what each descriptor leads to, with one call for each.
func (m Member) openFiles(yield func(name string) bool) {
	dir, err := m.root.Open(m.pid + "/fd")
	if err != nil {
		return
	}
	defer dir.Close()
	fds, _ := dir.Readdirnames(-1)
	name := make([]byte, unix.PathMax)
	for _, fd := range fds {
		if n, err := unix.Readlinkat(int(dir.Fd()), fd, name); err == nil && !yield(string(name[:n])) {
			return
		}
	}
}

// CPU returns the time used by the process and by the children that it has reaped.
func (m Member) CPU() time.Duration {
	_, stat, err := proc.ParseStat(m.read("stat"))
	if err != nil {
		return 0
	}
	ticks := stat[proc.StatUserTicks] + stat[proc.StatSystemTicks] + stat[proc.StatChildUserTicks] + stat[proc.StatChildSystemTicks]
	return time.Duration(ticks) * clockTick
}

// WrittenBytes returns how much the process and its reaped children have passed to write calls.
func (m Member) WrittenBytes() int64 {
	return int64(proc.Fields(m.read("io")).Number("wchar", 10))
}

// CPU returns a count of the time that the cell's processes have used. Without cgroups it misses those that nobody waited for.
func (c *Cell) CPU() (used time.Duration) {
	if used, counted := c.cgroup.usedCPU(); counted {
		return used
	}
	for member := range c.Members() {
		used += member.CPU()
	}
	return used
}

func (g *cgroup) usedCPU() (_ time.Duration, counted bool) {
	if g == nil {
		return 0, false
	}
	used, err := g.readCPU()
	return used, err == nil
}

func (g *cgroup) readCPU() (time.Duration, error) {
	file, format, unit := g.path("cpuacct", "cpuacct.usage"), "%d", time.Nanosecond
	if g.tree.layout.unified {
		file, format, unit = g.path("cpu", "cpu.stat"), "usage_usec %d", time.Microsecond
	}
	text, err := os.ReadFile(file)
	var count int64
	if err == nil {
		_, err = fmt.Sscanf(string(text), format, &count)
	}
	return time.Duration(count) * unit, err
}

// HasThread reports whether the thread with that id, as the node sees it, is one of the cell's.
func (c *Cell) HasThread(tid int) bool {
	own, err := os.Readlink(proc.Path(c.Init.PID(), "ns/pid"))
	its, _ := os.Readlink(proc.Path(tid, "ns/pid"))
	return err == nil && its == own && !wait.Closed(c.Init.Done()) // the stub's pid may be another's by then
}

// MainPID returns the main process's pid as the node sees it, or zero.
func (c *Cell) MainPID() int {
	stub := c.Init.PID()
	children, _ := proc.Read(stub, fmt.Sprint("task/", stub, "/children"))
	for _, pid := range proc.Numbers(strings.Fields(children)) {
		status, _ := proc.Status(pid)
		if pids := proc.Numbers(strings.Fields(status.Text("NSpid"))); len(pids) > 1 && pids[len(pids)-1] == c.Init.MainPID() {
			return pid
		}
	}
	return 0
}
