package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

const mmsghdrBytes = 64

// batchEntry is a struct mmsghdr in another process.
type batchEntry struct {
	messageHeader
	Moved uint32
}

// isBatch reports whether the call counts messages.
func isBatch(call *unix.PtraceRegs) bool {
	return call.Orig_rax == unix.SYS_SENDMMSG || call.Orig_rax == unix.SYS_RECVMMSG
}

// planBatch is planRest for such a call.
func (t *tracee) planBatch(call *unix.PtraceRegs, frame *transferFrame) []byte {
	count, single := uint64(uint32(call.Rdx)), uint64(unix.SYS_RECVMSG)
	if call.Orig_rax == unix.SYS_SENDMMSG {
		count, single = min(count, maxPiecesInCall), unix.SYS_SENDMSG
	} else if frame.Moved < count && (t.hasTimedOut(call) || !t.clearInterruption(call)) {
		return nil
	}
	// The last message that was counted may be cut. It is finished as if by a call of its own.
	var entry batchEntry
	last := *call
	last.Orig_rax, last.Rsi, last.Rdx, last.Rip = single, call.Rsi+(frame.Moved-1)*mmsghdrBytes, call.R10, 0
	if copyMemory(unix.ProcessVMReadv, t.tid, last.Rsi, bytesOf(&entry)) != nil {
		return nil
	}
	var wholeBytes uint64
	for _, p := range t.piecesOf(entry.messageHeader) {
		wholeBytes += p.bytes
	}
	call.Rsi, call.Rdx = last.Rsi+mmsghdrBytes, count-frame.Moved
	if last.Rax = uint64(entry.Moved); last.Rax < wholeBytes && isTransfer(&last) {
		var inner []byte
		if t.waitsForAll(&last) && flagsOf(&last)&unix.MSG_PEEK == 0 {
			inner = t.planRest(&last, newFrame(&last, 0))
		}
		if inner != nil {
			if frame.Moved < count {
				frame.FirstBytes, frame.Second, frame.SecondRsi, frame.SecondRdx = wholeBytes, call.Orig_rax, call.Rsi, call.Rdx
			}
			*call = last
			return slices.Concat(inner, bytesOf(frame))
		} else if single == unix.SYS_SENDMSG {
			return nil
		}
	}
	if frame.Moved >= count {
		return nil
	}
	return bytesOf(frame)
}

// hasTimedOut reads the time that a recvmmsg had left after its last message.
func (t *tracee) hasTimedOut(call *unix.PtraceRegs) bool {
	var left unix.Timespec
	return call.R8 != 0 && (copyMemory(unix.ProcessVMReadv, t.tid, call.R8, bytesOf(&left)) != nil || left == unix.Timespec{})
}

// clearInterruption takes the error that a recvmmsg with a count leaves on its socket, and reports whether only the stop has ended it.
// There is none if another thread's call has taken it.
func (t *tracee) clearInterruption(call *unix.PtraceRegs) bool {
	status, err := proc.Status(t.tid)
	if err != nil {
		return false
	}
	pidfd, err := unix.PidfdOpen(status.Int("Tgid"), 0)
	if err != nil {
		return false
	}
	defer unix.Close(pidfd)
	socket, err := unix.PidfdGetfd(pidfd, int(int32(call.Rdi)), 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	left, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ERROR)
	return err == nil && (left == 0 || left == restartUnlessHandled || left == int(unix.EINTR))
}
