package capturetest

import (
	"fmt"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// freezeWatch tells the time that a freeze would also take on an idle machine.
type freezeWatch struct {
	initPID int
	ran     map[int]time.Duration // by tracing thread, at the last look
}

// ownPartOfStep is all of a step if the tracer pauses while no thread of the tree is at work, or else what the tracer has computed.
func (w *freezeWatch) ownPartOfStep() time.Duration {
	tracer, isAtWork := w.lookAtTree()
	if tracer == 0 {
		return 0
	}
	before, now := w.ran[tracer], time.Duration(0)
	times, _ := proc.Read(tracer, "schedstat") // none if it has ended
	_, _ = fmt.Sscan(times, &now)
	w.ran[tracer] = now
	if call, _ := proc.Read(tracer, "syscall"); !isAtWork && strings.HasPrefix(call, fmt.Sprint(unix.SYS_NANOSLEEP, " ")) {
		return calmStep
	}
	return min(max(now-before, 0), calmStep)
}

func (w *freezeWatch) lookAtTree() (tracer int, isAtWork bool) {
	for pids := []int{w.initPID}; len(pids) > 0; pids = pids[1:] {
		tids, _ := proc.List(pids[0], "task") // none if it is gone
		for _, tid := range tids {
			read := func(file string) string {
				text, _ := proc.Read(tid, fmt.Sprint("task/", tid, "/", file))
				return text
			}
			tracer, isAtWork = max(tracer, proc.Fields(read("status")).Int("TracerPid")), isAtWork || isBusy(read)
			pids = append(pids, proc.Numbers(strings.Fields(read("children")))...)
		}
	}
	return tracer, isAtWork
}

func isBusy(read func(file string) string) bool {
	return !strings.HasPrefix(proc.Fields(read("status")).Text("State"), "t") && proc.IsAtWork(read)
}
