package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// maskingCalls can put a signal mask of their own in place of the thread's while they wait.
var maskingCalls = []uint64{
	unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_PPOLL, unix.SYS_PSELECT6, unix.SYS_RT_SIGSUSPEND, unix.SYS_IO_PGETEVENTS,
}

// maskFrame lies on the stack of a thread that is in the unmasker, which knows its layout.
type maskFrame struct{ Result, Mask, Rdi, Rsi, Rdx, R10, Rsp, Rip uint64 }

// keepCallMask undoes what a stop does to a call whose mask blocks more than its thread's: the thread would take those
// signals before the call is repeated. It is left blocking both, about to repeat the call in the unmasker, which then gives it its own mask.
func (s *stopper) keepCallMask(t *tracee) {
	call := t.regs
	if call.Rax != negated(restartIfUnhandled) || !slices.Contains(maskingCalls, call.Orig_rax) {
		return
	}
	// ptrace tells the thread's mask, and /proc the one in force.
	own, err := t.mask()
	status, statusErr := proc.Status(t.tid)
	if err != nil || statusErr != nil || status.Number("SigBlk", 16)&^own == 0 {
		return
	}
	frame := maskFrame{Mask: own, Rdi: call.Rdi, Rsi: call.Rsi, Rdx: call.Rdx, R10: call.R10, Rsp: call.Rsp, Rip: call.Rip}
	call.Rsp -= redZoneBytes + uint64(len(bytesOf(&frame)))
	if s.divert(t, &call, unmaskerOffset(), bytesOf(&frame)) == nil && t.setMask(own|status.Number("SigBlk", 16)) == nil {
		t.regs = call
	}
}
