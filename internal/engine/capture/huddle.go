package capture

import (
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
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
func (h huddle) gather(arrivals []*arrival) {
	if h.own == nil {
		return
	}
	var core unix.CPUSet
	if core.Set(ownProcessor()); unix.SchedSetaffinity(0, &core) != nil {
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

// mostBuiltOnOneCore processes are one chain of forks and new threads, with little to do side by side.
const mostBuiltOnOneCore = 2

// processorsToLend returns the stub's, if the tree is to be built on one core. Its threads get them back before they wait to be resumed.
func processorsToLend(init *stub.Init, saved *tree) *unix.CPUSet {
	own := new(unix.CPUSet)
	if len(saved.Processes) > mostBuiltOnOneCore || newHuddle(saved).own == nil || unix.SchedGetaffinity(init.PID(), own) != nil {
		return nil
	}
	return own
}

// holdStubHere has the stub, and so all that it forks, run on the caller's core until release.
func holdStubHere(init *stub.Init, own *unix.CPUSet) (release func()) {
	var core unix.CPUSet
	if core.Set(ownProcessor()); own == nil || unix.SchedSetaffinity(init.PID(), &core) != nil {
		return func() {}
	}
	return func() { _ = unix.SchedSetaffinity(init.PID(), own) } // it fails only if the stub is dead
}
