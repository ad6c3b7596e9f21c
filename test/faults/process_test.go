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
	"tidewell/internal/dev"
	"tidewell/test/harness"
)

func procFile(pid int, name string) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return strings.TrimSpace(string(content))
}

// descendants returns the processes under pid, parents first.
func descendants(pid int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(children)) {
			child, _ := strconv.Atoi(field)
			pids = append(append(pids, child), descendants(child)...)
		}
	}
	return pids
}

func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // it may have ended by itself
	}
}

// alive reports whether the process is there, and more than an exit status.
func alive(pid int) bool {
	status := procFile(pid, "status")
	return status != "" && !strings.Contains(status, "\nState:\tZ")
}

// processes returns the stack's processes on one node, parents first.
func (a *tenant) processes(n *dev.Node) []int {
	own := harness.Processes(a.id)
	return slices.DeleteFunc(descendants(n.PID), func(pid int) bool { return !slices.Contains(own, pid) })
}

var programs = map[app.Part]string{app.Web: "node", app.DB: "postgres", app.Cache: "redis-server"}

// killPart sends SIGKILL to a part's main process, and waits for its end.
func (a *tenant) killPart(n *dev.Node, part app.Part) {
	a.t.Helper()
	pids := a.processes(n)
	at := slices.IndexFunc(pids, func(pid int) bool { return procFile(pid, "comm") == programs[part] })
	require.GreaterOrEqual(a.t, at, 0, "%s does not run on %s", part, n.Name)
	require.NoError(a.t, syscall.Kill(pids[at], syscall.SIGKILL))
	a.awaitEnd(pids[at])
}

func (a *tenant) awaitEnd(pids ...int) {
	a.t.Helper()
	a.Eventually(fmt.Sprint("the end of processes ", pids), func() bool { return !slices.ContainsFunc(pids, alive) })
}
