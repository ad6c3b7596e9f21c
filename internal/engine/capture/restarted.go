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

// putBack names the call in the registers of the thread, which has just stopped.
func (r restarted) putBack(tid int, regs *unix.PtraceRegs) {
	if r.call != 0 && regs.Orig_rax == unix.SYS_RESTART_SYSCALL && regs.Rax == negated(restartFromBlock) && sleepsOf(tid) == r.sleeps+1 { // the stop is one
		regs.Orig_rax = r.call
	}
}
