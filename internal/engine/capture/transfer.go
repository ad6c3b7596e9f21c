package capture

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

const (
	redZoneBytes     = 128
	maxTransferBytes = 1<<31 - pageBytes // MAX_RW_COUNT
	iovecBytes       = 16
	unixStream       = "UNIX-STREAM"
	maxPiecesInCall  = 1024 // UIO_MAXIOV, which also bounds messages
	// plainFlags mean the same for the rest of a transfer as for all of it.
	plainFlags = unix.MSG_NOSIGNAL | unix.MSG_MORE | unix.MSG_EOR | unix.MSG_DONTROUTE | unix.MSG_WAITALL | unix.MSG_CMSG_CLOEXEC
)

// transferFrame lies on the stack of a thread that is in the finisher, which knows its layout. Images hold both, so they only change together.
type transferFrame struct {
	Moved uint64
	// If the first call moves exactly FirstBytes, a second follows, for the later pieces of a vector.
	FirstBytes, Second, SecondRsi, SecondRdx uint64
	// The program's own call. Rip is 0 if that is one message of a batch.
	Number, Rsi, Rdx, R10, R8, R9, Rsp, Rip uint64
	Header                                  messageHeader // for the second call
	// If the program takes control messages, this is its room for them, and Header is for the only call.
	ControlBytes uint64
}

// The size of a transferFrame, and the offset of its Header.
const frameBytes, headerAt = 168, 104

// messageHeader is a struct msghdr in another process.
type messageHeader struct {
	_, _, Pieces, Count, Control, ControlBytes uint64
	Flags, _                                   uint32
}

// piece is a struct iovec there.
type piece struct{ start, bytes uint64 }

// newFrame takes a call that has returned, and moves its stack pointer to the frame.
func newFrame(call *unix.PtraceRegs, gap uint64) *transferFrame {
	frame := &transferFrame{
		Moved: call.Rax, Number: call.Orig_rax, Rsi: call.Rsi, Rdx: call.Rdx, R10: call.R10, R8: call.R8, R9: call.R9, Rsp: call.Rsp, Rip: call.Rip,
	}
	call.Rsp -= gap + frameBytes
	return frame
}

// finishTransfer undoes what a stop does to a blocking transfer that is under way: the kernel ends it with a
// short count. The thread is left about to move the rest in the finisher, which a thaw and an image both keep.
// If that cannot be set up, as in a process that is being killed, the short count stands.
func (s *stopper) finishTransfer(t *tracee) {
	call := t.regs
	if int64(call.Rax) <= 0 || !isTransfer(&call) {
		return
	} else if call.Rax == call.Orig_rax && t.isAtSystemCall() { // not a count: the kernel has begun to repeat the call
		return
	}
	if t.hasFinisherAt(call.Rip - syscallBytes) { // for an earlier stop
		var frame transferFrame
		if copyMemory(unix.ProcessVMReadv, t.tid, call.Rsp, bytesOf(&frame)) != nil {
			return
		}
		call.Orig_rax, call.Rsi, call.Rdx, call.R10, call.R8, call.R9 = frame.Number, frame.Rsi, frame.Rdx, frame.R10, frame.R8, frame.R9
		call.Rax, call.Rsp, call.Rip = call.Rax+frame.Moved, frame.Rsp, frame.Rip
		t.control = controlBuffer{frame.Rsi, frame.Header.Control, frame.ControlBytes}
	}
	if !t.waitsForAll(&call) {
		return
	} else if flagsOf(&call)&unix.MSG_PEEK != 0 && !isBatch(&call) { // it has taken nothing
		t.restoreControl(&call)
		t.regs.Rax = negated(restartIfUnhandled)
		return
	}
	if stack := t.planRest(&call, newFrame(&call, redZoneBytes)); stack != nil && s.divert(t, &call, 0, stack) == nil {
		t.regs = call
	}
}

func isTransfer(call *unix.PtraceRegs) bool {
	switch call.Orig_rax {
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_RECVMMSG, unix.SYS_SENDFILE:
		return true
	}
	return isReceive(call) && flagsOf(call)&unix.MSG_WAITALL != 0
}

func isReceive(call *unix.PtraceRegs) bool {
	return call.Orig_rax == unix.SYS_RECVFROM || call.Orig_rax == unix.SYS_RECVMSG
}

func flagsOf(call *unix.PtraceRegs) uint32 {
	switch call.Orig_rax {
	case unix.SYS_SENDTO, unix.SYS_SENDMMSG, unix.SYS_RECVFROM, unix.SYS_RECVMMSG:
		return uint32(call.R10)
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		return uint32(call.Rdx)
	}
	return 0
}

// waitsForAll reports whether the call, left alone, would have gone on until it had moved everything or failed.
func (t *tracee) waitsForAll(call *unix.PtraceRegs) bool {
	info, err := proc.FDInfo(t.tid, int(int32(call.Rdi)))
	if err != nil || info.Number("flags", 8)&unix.O_NONBLOCK != 0 {
		return false
	} else if call.Orig_rax == unix.SYS_RECVMMSG {
		return flagsOf(call)&(unix.MSG_DONTWAIT|unix.MSG_WAITFORONE|unix.MSG_ERRQUEUE|unix.MSG_OOB) == 0
	} else if flagsOf(call)&^(plainFlags|unix.MSG_PEEK) != 0 {
		return false
	}
	link := t.linkOf(call)
	name, _ := os.Readlink(link)
	if strings.HasPrefix(name, "socket:") {
		return isStream(link) || isBatch(call)
	}
	// A path may be a named pipe's. A file that has taken less than all takes no more.
	return call.Orig_rax != unix.SYS_SENDFILE && (strings.HasPrefix(name, "pipe:") || strings.HasPrefix(name, "/"))
}

// linkOf returns the link in /proc of the call's descriptor.
func (t *tracee) linkOf(call *unix.PtraceRegs) string {
	return proc.Path(t.tid, "fd/"+strconv.Itoa(int(int32(call.Rdi))))
}

// isStream takes a socket's link in /proc.
func isStream(link string) bool {
	return slices.Contains([]string{"TCP", "TCPv6", unixStream}, protocolOf(link))
}

func protocolOf(link string) string {
	name := make([]byte, 32)
	_, _ = unix.Getxattr(link, "system.sockprotoname", name) // none if it is closed
	return unix.ByteSliceToString(name)
}

// planRest changes the call, whose stack pointer is at the frame, into the first of those that move the rest.
// It returns what is to lie at the stack pointer, or nil if there is no rest.
func (t *tracee) planRest(call *unix.PtraceRegs, frame *transferFrame) []byte {
	flags, moved := uint64(flagsOf(call)), frame.Moved
	var found bool
	switch call.Orig_rax {
	case unix.SYS_SENDMMSG, unix.SYS_RECVMMSG:
		return t.planBatch(call, frame)
	case unix.SYS_SENDFILE: // the kernel has moved the offset
		call.R10, found = call.R10-moved, moved < frame.R10
	case unix.SYS_WRITEV:
		var later messageHeader
		call.Orig_rax = unix.SYS_WRITE
		later, found = t.planPiece(call, frame, messageHeader{Pieces: call.Rsi, Count: uint64(uint32(call.Rdx))})
		frame.SecondRsi, frame.SecondRdx = later.Pieces, later.Count
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		var header messageHeader
		if copyMemory(unix.ProcessVMReadv, t.tid, call.Rsi, bytesOf(&header)) != nil {
			return nil
		} else if isReceive(call) && header.Control != 0 { // a sender's went with the first byte
			return t.planControl(call, frame, header)
		}
		call.Orig_rax = map[uint64]uint64{unix.SYS_SENDMSG: unix.SYS_SENDTO, unix.SYS_RECVMSG: unix.SYS_RECVFROM}[call.Orig_rax]
		call.R10, call.R8, call.R9 = flags, 0, 0
		frame.Header, found = t.planPiece(call, frame, header)
		frame.SecondRsi, frame.SecondRdx = call.Rsp+headerAt, flags
	default:
		call.Rsi, call.Rdx, call.R8, call.R9 = call.Rsi+moved, call.Rdx-moved, 0, 0
		found = moved < frame.Rdx
	}
	if !found || moved >= maxTransferBytes {
		return nil
	}
	return bytesOf(frame)
}

// planPiece points the call at the rest of the piece in which a vector was cut, and returns the pieces after it.
func (t *tracee) planPiece(call *unix.PtraceRegs, frame *transferFrame, vector messageHeader) (later messageHeader, found bool) {
	rest := skipBytes(t.piecesOf(vector), frame.Moved)
	if len(rest) == 0 {
		return later, false
	}
	call.Rsi, call.Rdx = rest[0].start, rest[0].bytes
	if later.Count = uint64(len(rest) - 1); later.Count > 0 {
		later.Pieces = vector.Pieces + (vector.Count-later.Count)*iovecBytes
		frame.FirstBytes, frame.Second = call.Rdx, frame.Number
	}
	return later, true
}

// piecesOf returns none if any cannot be read.
func (t *tracee) piecesOf(vector messageHeader) []piece {
	pieces := make([]piece, min(vector.Count, maxPiecesInCall))
	for i := range pieces {
		if copyMemory(unix.ProcessVMReadv, t.tid, vector.Pieces+uint64(i)*iovecBytes, bytesOf(&pieces[i])) != nil {
			return nil
		}
	}
	return pieces
}

// skipBytes cuts so many off the front of the pieces.
func skipBytes(pieces []piece, bytes uint64) []piece {
	for len(pieces) > 0 && bytes >= pieces[0].bytes {
		bytes, pieces = bytes-pieces[0].bytes, pieces[1:]
	}
	if len(pieces) > 0 {
		pieces[0] = piece{pieces[0].start + bytes, pieces[0].bytes - bytes}
	}
	return pieces
}
