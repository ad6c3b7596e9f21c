package capture

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/wait"
)

// stragglerPatience is how long the caller of an abandoned freeze waits for a thread that is blocked on its way to a stop.
const stragglerPatience, stragglerPoll = 150 * time.Millisecond, 20 * time.Millisecond

// starvedPatience is that for one that needs only a processor.
const starvedPatience = 5 * time.Second

// thaw is release after bindToTracer. The first thread to run may exec, which kills the others
// where they stand. One that was still bound would then get the new program killed.
func (s *stopper) thaw() {
	if !wait.Closed(s.init.Dying()) {
		s.setOptions(unix.PTRACE_O_TRACESYSGOOD)
		s.release()
	}
}

// release lets every thread run on, unless the tree is being killed. One that was interrupted and has
// not stopped yet is waited for, after the others have gone: left alone, its system call would fail.
// releaseStragglers must follow.
func (s *stopper) release() {
	for _, p := range s.byPID {
		s.held = append(s.held, p.threads...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), starvedPatience)
	defer cancel()
	began := time.Now()
	for pause := newBackoff(ctx, s.init); !wait.Closed(s.init.Dying()); {
		if s.held = slices.DeleteFunc(s.held, s.letGo); len(s.held) == 0 || pause.wait() != nil {
			return
		}
		if time.Since(began) > stragglerPatience && !slices.ContainsFunc(s.held, (*tracee).isAboutToStop) {
			return
		}
	}
}

// releaseStragglers stays with the threads that are still blocked, however long that is.
// It gives them up if another is traced that only the end of the tracing thread can free.
func (s *stopper) releaseStragglers() {
	for blockedAt := time.Now(); len(s.held) > 0 && !s.look.leftOneSeized && !wait.Closed(s.init.Dying()); {
		time.Sleep(stragglerPoll)
		s.held = slices.DeleteFunc(s.held, s.letGo)
		var states strings.Builder
		for _, t := range s.held {
			states.WriteString(t.state())
		}
		if strings.Trim(states.String(), "D") == "" {
			blockedAt = time.Now()
		} else if strings.Trim(states.String(), "DRt") != "" || time.Since(blockedAt) > starvedPatience {
			return // it is dead, or an exec has lost the request to stop
		}
	}
}

// state returns the thread's letter in /proc.
func (t *tracee) state() string {
	status, _ := proc.Status(t.tid)
	return cmp.Or(status.Text("State"), "X")[:1]
}

// isAboutToStop reports whether an interrupted thread is runnable, or has stopped since the last poll.
func (t *tracee) isAboutToStop() bool { return strings.Contains("Rt", t.state()) }

// letGo reports whether the thread is detached or dead. A request fails only for a dead thread.
func (s *stopper) letGo(t *tracee) bool {
	if t.letRun || !t.stopped && s.pollStop(t) != nil {
		return true
	}
	if t.inWait {
		t.regs = s.waits[t.tid]
	} else if t.inRestart {
		t.regs.Rax = negated(restartFromBlock)
	} else if startsOver(t.mark.call()) {
		t.endIfDue(time.Since(t.waitBegan))
	} else if t.mark != 0 {
		t.regs.Orig_rax = newMark(&t.regs, time.Since(t.waitBegan)).number()
	}
	if t.stopped && unix.PtraceSetRegs(t.tid, &t.regs) == nil {
		_ = unix.PtraceDetach(t.tid)
	}
	return t.stopped
}
