package capture

import (
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/urgent"
)

// mostHuddled threads are led about as fast on one core as the tracer can ask them to.
const mostHuddled = 64

// huddle keeps threads that are being led on their tracer's core. Each of them runs three times for a few
// microseconds, and on any other core would first have to wake that up, which takes a busy host milliseconds.
// They get their own processors back while they are stopped, so no program sees this. See journal/design/leading-in.md.
type huddle struct {
	own map[int]unix.CPUSet // by thread; nil if the tree is too large
}

func newHuddle(saved *tree) huddle {
	threads := 0
	for _, p := range saved.Processes {
		threads += len(p.Threads)
	}
	if threads > mostHuddled {
		return huddle{}
	}
	return huddle{own: map[int]unix.CPUSet{}}
}

// gather keeps the calling thread, which must end afterwards, where it is, and brings those of the processes there.
func (h huddle) gather(arrivals []*arrival, served *pager.Pager) {
	if h.own == nil {
		return
	}
	defer served.PauseEscorts()() // or one core could be taken for a thread's own
	var core unix.CPUSet
	if core.Set(urgent.Core()); unix.SchedSetaffinity(0, &core) != nil {
		return
	}
	for _, a := range arrivals {
		tids, _ := proc.List(a.pid, "task") // none if it is gone
		for _, tid := range tids {
			own, known := h.own[tid]
			if (known || unix.SchedGetaffinity(tid, &own) == nil) && unix.SchedSetaffinity(tid, &core) == nil {
				h.own[tid] = own
			}
		}
	}
}

// dismiss gives a thread its own processors back.
func (h huddle) dismiss(tid int) {
	if own, known := h.own[tid]; known {
		_ = unix.SchedSetaffinity(tid, &own) // it fails only if the thread is dead, or its cgroup has lost them all
	}
}
