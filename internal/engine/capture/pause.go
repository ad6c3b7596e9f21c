package capture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// transferPatience is how long a pause waits for a transfer to end.
const transferPatience = 200 * time.Millisecond

// Pause is Freeze for a tree that is to run on. Not every blocked transfer that a stop cuts short
// can be finished (see finishTransfer). So while a thread waits in one, the error is ErrBusy.
func (u *Usage) Pause(ctx context.Context) (*Frozen, error) {
	patience, cancel := context.WithTimeoutCause(ctx, transferPatience, fmt.Errorf("%w: a thread waits in a transfer", ErrBusy))
	defer cancel()
	for pause := newBackoff(patience, u.init); slices.ContainsFunc(descendantsOf(u.init.PID()), waitsInTransfer); {
		if err := pause.wait(); err != nil {
			return nil, fmt.Errorf("pause processes: %w", err)
		}
	}
	return u.Freeze(ctx)
}

func waitsInTransfer(pid int) bool {
	tids, _ := proc.List(pid, "task") // none if it is gone
	return slices.ContainsFunc(tids, func(tid int) bool {
		call := blockedCall(tid)
		return isTransfer(&call) && call.Orig_rax != unix.SYS_RECVMMSG || call.Orig_rax == unix.SYS_CONNECT
	})
}

// blockedCall returns the number and first arguments of the call in which a thread waits. It has none if the thread runs.
func blockedCall(tid int) unix.PtraceRegs {
	call := unix.PtraceRegs{Orig_rax: notInSyscall}
	text, _ := proc.Read(tid, "syscall")
	_, _ = fmt.Sscan(text, &call.Orig_rax, &call.Rdi, &call.Rsi, &call.Rdx, &call.R10)
	return call
}
