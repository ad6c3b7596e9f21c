package capture

import (
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// slip is a hold that broke: the thread woke just as it was confined, and ran on one processor
// for some microseconds. A task that it made meanwhile would keep that one for good.
type slip struct {
	held, own unix.CPUSet
}

// bootTicks is the time in the terms of a task's start.
func bootTicks() uint64 {
	const tick = 10 * time.Millisecond
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it cannot fail
	return uint64(now.Nano() / tick.Nanoseconds())
}

// mendSlips gives such tasks their maker's own processors.
func (s *stopper) mendSlips() {
	for _, slip := range s.look.slips {
		for _, pid := range descendantsOf(s.init.PID()) {
			tids, _ := proc.List(pid, "task") // none if it is gone
			for _, tid := range tids {
				var has unix.CPUSet
				if unix.SchedGetaffinity(tid, &has) != nil || has != slip.held {
					continue
				} else if _, stat, err := proc.ThreadStat(tid); err == nil && stat[proc.StatStartTicks] >= s.beganTicks {
					_ = unix.SchedSetaffinity(tid, &slip.own) // fails only if it is dead
				}
			}
		}
	}
}
