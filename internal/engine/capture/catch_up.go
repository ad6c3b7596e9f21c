package capture

import (
	"context"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// A resumed tree has caught up once it has run the timers that fell due in its sleep, which shows
// in all its threads waiting again. journal/design/time-asleep.md has what that costs.

// catchUpCPU is the work after which a process is not waited for, since it may never rest.
// Time in the kernel is left out: that goes to the faults of the wake.
const catchUpCPU = 200 * time.Millisecond

// generations sorts processes so that each comes in a later group than its children.
// A watchdog then finds that its workers have checked in.
func generations(saved *tree, arrivals []*arrival) (groups [][]*arrival) {
	height := map[int]int{}
	for _, p := range slices.Backward(saved.Processes) {
		height[p.Parent] = max(height[p.Parent], height[p.PID]+1)
	}
	groups = make([][]*arrival, height[initPID])
	for _, a := range arrivals {
		groups[height[a.saved.PID]] = append(groups[height[a.saved.PID]], a)
	}
	return groups
}

// enoughQuietLooks that find no thread at work end the wait for a program that ticks faster than a look takes.
const enoughQuietLooks = 10

// restWatch waits for some processes to catch up.
type restWatch struct {
	quietLooks int
	isOwed     func() bool // whether another program is at work on an answer to them; may be nil
}

// haveCaughtUp reports whether all that are waited for are at rest at one moment.
// A thread that wakes another and then rests shows in the CPU time.
func (w *restWatch) haveCaughtUp(arrivals []*arrival) bool {
	used := map[*arrival]time.Duration{}
	for _, a := range arrivals {
		if !a.isLed {
			return false
		} else if a.cpu(userTime)-a.cpuWhenLed < catchUpCPU {
			used[a] = a.cpu(exactTime)
		}
	}
	if w.isOwed != nil && w.isOwed() {
		w.quietLooks = 0
		return false
	}
	for a := range used {
		if !a.rests() {
			return false
		}
	}
	for a, before := range used {
		if a.cpu(exactTime) != before {
			w.quietLooks++
			return w.quietLooks >= enoughQuietLooks
		}
	}
	return true
}

// A process's CPU clocks: CPUCLOCK_VIRT and CPUCLOCK_SCHED.
const userTime, exactTime = 1, 2

// cpu returns the time that the process has run for, or 0 if it is gone.
func (a *arrival) cpu(clock int) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^a.pid<<3|clock), &used)
	return time.Duration(used.Nano())
}

func (a *arrival) rests() bool {
	if a.lastAtWork != 0 && a.isAtWork(a.lastAtWork) {
		return false
	}
	tids, _ := proc.List(a.pid, "task") // none if it is gone
	at := slices.IndexFunc(tids, a.isAtWork)
	if at >= 0 {
		a.lastAtWork = tids[at]
	}
	return at < 0
}

func (a *arrival) isAtWork(tid int) bool {
	return proc.IsAtWork(func(file string) string {
		text, _ := proc.Read(a.pid, "task/"+strconv.Itoa(tid)+"/"+file) // none if it is gone
		return text
	})
}

// AwaitCatchUp follows Resume. It returns once the timers that fell due in the sleep have run, or have had their time.
func (r *Restored) AwaitCatchUp(ctx context.Context) {
	select {
	case <-r.catchingUp.Done():
	case <-ctx.Done():
	}
}

// AwaitAnswers follows AwaitCatchUp. It returns once the tree rests while no answer is owed to it.
func (r *Restored) AwaitAnswers(ctx context.Context, isOwed func() bool) {
	deadline, _ := r.catchingUp.Deadline()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	watch := restWatch{isOwed: isOwed}
	for pause := newBackoff(ctx, r.init); !watch.haveCaughtUp(r.resumed) && pause.wait() == nil; {
	}
}
