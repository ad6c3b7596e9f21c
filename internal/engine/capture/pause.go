package capture

import (
	"context"
	"fmt"
	"slices"
	"strconv"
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
		var number, unused, third, fourth uint64
		text, _ := proc.Read(pid, "task/"+strconv.Itoa(tid)+"/syscall")
		if _, err := fmt.Sscan(text, &number, &unused, &unused, &third, &fourth); err != nil {
			return false // it runs, or is in no call
		}
		switch number {
		case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_SENDFILE, unix.SYS_CONNECT:
			return true
		case unix.SYS_RECVFROM:
			return fourth&unix.MSG_WAITALL != 0
		case unix.SYS_RECVMSG:
			return third&unix.MSG_WAITALL != 0
		}
		return false
	})
}
