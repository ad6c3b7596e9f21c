package local

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

func kill(processes []process) {
	for _, p := range processes {
		_ = p.Kill() // it may have just ended
	}
}

// endForGood kills nodes at one instant, and leaves nothing of them in the machine's memory.
func endForGood(nodes []*node) (err error) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.Running() })
	var dropMarks []func() error
	for _, n := range nodes {
		dropMarks = append(dropMarks, n.findMarks())
	}
	for _, n := range nodes {
		n.Signal(syscall.SIGKILL)
	}
	for i, n := range nodes {
		<-n.Exited()
		err = errors.Join(err, dropMarks[i]())
	}
	return err
}
