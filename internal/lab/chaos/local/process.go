package local

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// process holds a pidfd, so that a signal cannot reach a later owner of the id.
type process struct {
	*os.Process
	name string
}

// family returns a process and all its descendants, parents first. It calls visit on each
// before it looks for that one's children.
func family(pid int, visit func(process)) (all []process) {
	name, err := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	if err != nil {
		return nil
	}
	found, _ := os.FindProcess(pid) // never fails on Linux
	all = []process{{found, strings.TrimSpace(string(name))}}
	visit(all[0])
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			if pid, err := strconv.Atoi(child); err == nil {
				all = append(all, family(pid, visit)...)
			}
		}
	}
	return all
}

// freeze stops a node with its stacks.
func (n *node) freeze() []process {
	return family(n.PID, func(p process) { _ = p.Signal(syscall.SIGSTOP) })
}

// pause is as if the node's machine had stalled.
func (n *node) pause() (resume func()) {
	stopped := n.freeze()
	return func() {
		for i := range stopped { // the node last
			_ = stopped[len(stopped)-1-i].Signal(syscall.SIGCONT)
		}
	}
}
