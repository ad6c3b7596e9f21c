package capture

import (
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// restarted is the call that a thread's unmarked restart_syscall stands for. The kernel goes on so after
// any wake-up that runs no handler. Only the stack of the sleeping thread tells. The zero value says nothing.
type restarted struct {
	call   uint64
	sleeps int // that the thread has begun in its life
}

func sleepsOf(tid int) int {
	status, _ := proc.Status(tid) // none if it is gone
	return status.Int("voluntary_ctxt_switches")
}

func restartedOf(tid int) restarted {
	r := restarted{sleeps: sleepsOf(tid)} // first, so that putBack notices a run during the rest of this
	text, _ := proc.Read(tid, "syscall")
	stack, _ := proc.Read(tid, "stack")
	textAfter, _ := proc.Read(tid, "syscall")
	switch call := parseCall(tid, text); {
	case call.number != unix.SYS_RESTART_SYSCALL || text != textAfter || !strings.Contains(stack, "entry_SYSCALL"):
	case leavingFrame.MatchString(stack): // a signal has stopped it
	case strings.Contains(stack, "poll"):
		r.call = unix.SYS_POLL
	case strings.Contains(stack, "futex"):
		r.call = unix.SYS_FUTEX
	// Only sleeps are left, whose frames the kernel hides unless they are on a CPU clock.
	case call.args[0] < pageBytes || strings.Contains(stack, "cpu_n"):
		r.call = unix.SYS_CLOCK_NANOSLEEP
	default:
		r.call = unix.SYS_NANOSLEEP
	}
	return r
}

func isUnknownRestart(r *unix.PtraceRegs) bool {
	return r.Orig_rax == unix.SYS_RESTART_SYSCALL && r.Rax == negated(restartFromBlock)
}

// putBack names the call in the registers of the thread, which has just stopped.
func (r restarted) putBack(tid int, regs *unix.PtraceRegs) {
	if r.call != 0 && isUnknownRestart(regs) && sleepsOf(tid) == r.sleeps+1 { // the stop is one
		regs.Orig_rax = r.call
	}
}

// replay leads a thread that has stopped in an unknown restart_syscall back into it, to read its stack there.
// It stops again as it leaves the call, so none of its program runs.
type replay struct {
	stage, tries int
	call         uint64 // once it is known
}

const (
	notReplaying = iota
	replayEntering
	replayInCall
)

// maxReplays keeps a flood of signals, each of which ends a replay, from holding up a freeze.
const maxReplays = 8

// replayIfUnknown takes a thread that has just stopped, and reports whether it has let it go on.
func (t *tracee) replayIfUnknown() bool {
	r := &t.regs
	t.replay.stage = notReplaying
	if !isUnknownRestart(r) {
		if isAboutToEnter := r.Rax == unix.SYS_RESTART_SYSCALL && t.isAtSystemCall(); !isAboutToEnter {
			return false
		}
	} else if t.replay.call != 0 {
		r.Orig_rax = t.replay.call
		return false
	}
	// One that a signal has stopped is never saved, and must take no signal yet.
	if t.replay.tries == maxReplays || t.jobStopped || unix.PtraceSyscall(t.tid, 0) != nil {
		return false
	}
	t.replay, t.rest, t.restarted = replay{stage: replayEntering, tries: t.replay.tries + 1}, rest{}, restarted{}
	return true
}

// stepReplay takes a thread at the entry or the exit of its call. Requests fail only if it has died, which the next poll finds.
func (t *tracee) stepReplay() {
	if t.replay.stage == replayEntering {
		t.replay.stage, _ = replayInCall, unix.PtraceSyscall(t.tid, 0)
	} else {
		t.replay.stage, _, _ = notReplaying, unix.PtraceInterrupt(t.tid), unix.PtraceCont(t.tid, 0)
	}
}

// watchReplay interrupts the call once the thread sleeps in it.
func (t *tracee) watchReplay() {
	if t.replay.stage != replayInCall || t.isAboutToStop() {
		return
	}
	if text, _ := proc.Read(t.tid, "syscall"); text != runnable { // its state changes before it leaves the processor
		t.replay.stage, t.replay.call = notReplaying, restartedOf(t.tid).call
		_ = unix.PtraceInterrupt(t.tid)
	}
}
