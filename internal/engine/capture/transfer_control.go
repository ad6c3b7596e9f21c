package capture

import (
	"slices"

	"golang.org/x/sys/unix"
)

const (
	controlBytesAt = 40 // in a messageHeader
	// maxPiecesOnStack fit in the room that even a goroutine's stack has to spare.
	maxPiecesOnStack = 16
)

// controlBuffer is the room for control messages that the header at an address gave to a recvmsg. It has no bytes if they are not known.
type controlBuffer struct{ header, start, bytes uint64 }

// lookAtControl comes before a thread is interrupted: as its call ends, the kernel overwrites the size with what it has used.
func lookAtControl(tid int) controlBuffer {
	var header messageHeader
	call := blockedCall(tid)
	if call.Orig_rax != unix.SYS_RECVMSG || !isTransfer(&call) || copyMemory(unix.ProcessVMReadv, tid, call.Rsi, bytesOf(&header)) != nil {
		return controlBuffer{}
	}
	return controlBuffer{call.Rsi, header.Control, header.ControlBytes}
}

// restoreControl prepares the header of a call that is to be repeated.
func (t *tracee) restoreControl(call *unix.PtraceRegs) {
	if call.Orig_rax == unix.SYS_RECVMSG && t.control.header == call.Rsi {
		_ = copyMemory(unix.ProcessVMWritev, t.tid, call.Rsi+controlBytesAt, bytesOf(&t.control.bytes)) // the kernel has just written there
	}
}

// planControl is planRest for a recvmsg that takes control messages. Those may arrive with any byte, and
// descriptors end the call. So the rest is one call, whose vector lies on the stack behind the frame.
func (t *tracee) planControl(call *unix.PtraceRegs, frame *transferFrame, header messageHeader) []byte {
	var last messageHeader // of the call that has just ended, which may be the finisher's
	if t.control.header != call.Rsi || t.control.start != header.Control || t.control.bytes == 0 ||
		copyMemory(unix.ProcessVMReadv, t.tid, t.regs.Rsi, bytesOf(&last)) != nil {
		return nil
	}
	// A Unix socket gives none to an interrupted call, so it has ended by itself. TCP's messages only describe the last byte.
	if protocolOf(t.linkOf(call)) == unixStream && (last.ControlBytes != 0 || last.Flags&unix.MSG_CTRUNC != 0) {
		return nil
	}
	rest := skipBytes(t.piecesOf(header), frame.Moved)
	if len(rest) == 0 || len(rest) > maxPiecesOnStack {
		return nil
	}
	call.Rsp -= uint64(len(rest)) * iovecBytes
	call.Rsi, frame.ControlBytes = call.Rsp+headerAt, t.control.bytes
	frame.Header = messageHeader{Pieces: call.Rsp + frameBytes, Count: uint64(len(rest)), Control: header.Control, ControlBytes: t.control.bytes}
	stack := slices.Clone(bytesOf(frame))
	for _, p := range rest {
		stack = append(stack, bytesOf(&p)...)
	}
	return stack
}
