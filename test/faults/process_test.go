package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// process holds a pidfd, since on a busy machine a pid is given out again within a test.
type process struct{ *os.Process }

func (p process) String() string { return fmt.Sprintf("%d (%s)", p.Pid, p.name()) }
func (p process) name() string   { return p.file("comm") }

func (p process) file(name string) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.Pid, name))
	return strings.TrimSpace(string(content))
}

// alive reports whether the process is there, and more than an exit status.
func (p process) alive() bool {
	return !strings.Contains(p.file("status"), "\nState:\tZ") && p.Signal(syscall.Signal(0)) == nil
}

// descendants returns the processes under pid, parents first.
func descendants(pid int) (found []process) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(children)) {
			child, _ := strconv.Atoi(field)
			handle, _ := os.FindProcess(child) // never fails on Linux
			found = append(append(found, process{handle}), descendants(child)...)
		}
	}
	return found
}

func signalAll(processes []process, signal syscall.Signal) {
	for _, p := range processes {
		_ = p.Signal(signal) // it may have ended by itself
	}
}

// processes returns the stack's processes on one node, parents first.
func (a *tenant) processes(n *dev.Node) []process {
	own := harness.Processes(a.id)
	return slices.DeleteFunc(descendants(n.PID), func(p process) bool { return !slices.Contains(own, p.Pid) })
}

var programs = map[app.Part]string{app.Web: "node", app.DB: "postgres", app.Cache: "redis-server"}

// killPart sends SIGKILL to a part's main process, and waits for its end.
func (a *tenant) killPart(n *dev.Node, part app.Part) {
	a.t.Helper()
	all := a.processes(n)
	at := slices.IndexFunc(all, func(p process) bool { return p.name() == programs[part] })
	require.GreaterOrEqual(a.t, at, 0, "%s does not run on %s", part, n.Name)
	require.NoError(a.t, all[at].Kill())
	a.awaitEnd(all[at])
}

func (a *tenant) awaitEnd(processes ...process) {
	a.t.Helper()
	a.Eventually(fmt.Sprint("the end of ", processes), func() bool { return !slices.ContainsFunc(processes, process.alive) })
}
