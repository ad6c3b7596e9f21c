package capture

import (
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/urgent"
)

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

// mendSlips is for the holds that broke: the thread woke just as it was confined, and ran on one processor
// for some microseconds. A task that it made meanwhile would keep that one for good.
func (s *stopper) mendSlips() {
	for _, slip := range s.look.slips {
		for tid := range tasksUnder(s.init) {
			if !s.tasksBefore[tid] {
				urgent.Release(tid, &slip.Held, &slip.Own)
			}
		}
	}
}
