package capture

import (
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// slip is a hold that broke: the thread woke just as it was confined, and ran on one processor
// for some microseconds. A task that it made meanwhile would keep that one for good.
type slip struct {
	held, own unix.CPUSet
}

func tasksUnder(init *stub.Init) map[int]bool {
	tasks := map[int]bool{}
	for _, pid := range descendantsOf(init.PID()) {
		tids, _ := proc.List(pid, "task") // none if it is gone
		for _, tid := range tids {
			tasks[tid] = true
		}
	}
	return tasks
}

// mendSlips gives such tasks their maker's own processors.
func (s *stopper) mendSlips() {
	for _, slip := range s.look.slips {
		for tid := range tasksUnder(s.init) {
			var has unix.CPUSet
			if !s.tasksBefore[tid] && unix.SchedGetaffinity(tid, &has) == nil && has == slip.held {
				_ = unix.SchedSetaffinity(tid, &slip.own) // fails only if it is dead
			}
		}
	}
}
