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
	mmsghdrBytes     = 64
	maxPiecesInCall  = 1024 // UIO_MAXIOV, which also bounds messages
	// plainFlags mean the same for the rest of a transfer as for all of it.
	plainFlags = unix.MSG_NOSIGNAL | unix.MSG_MORE | unix.MSG_EOR | unix.MSG_DONTROUTE | unix.MSG_WAITALL | unix.MSG_CMSG_CLOEXEC
)

// transferFrame lies on the stack of a thread that is in the finisher, which knows its layout. Images hold both, so they only change together.
type transferFrame struct {
	Moved uint64
	// If the first call moves exactly FirstBytes, a second follows, for the later pieces of a vector.
	FirstBytes, Second, SecondRsi, SecondRdx uint64
	// The program's own call.
	Number, Rsi, Rdx, R10, R8, R9, Rsp, Rip uint64
	Header                                  messageHeader // for the second call
}

// messageHeader is a struct msghdr in another process.
type messageHeader struct{ _, _, Pieces, Count, Control, _, _ uint64 }

// finishTransfer undoes what a stop does to a blocking transfer that is under way: the kernel ends it with a
// short count. The thread is left about to move the rest in the finisher, which a thaw and an image both keep.
// If that cannot be set up, as in a process that is being killed, the short count stands.
func (s *stopper) finishTransfer(t *tracee) {
	call, moved := t.regs, t.regs.Rax
	if int64(moved) <= 0 || !isTransfer(&call) {
		return
	} else if moved == call.Orig_rax && t.isAtSystemCall() { // not a count: the kernel has begun to repeat the call
		return
	}
	var frame transferFrame
	if t.hasFinisherAt(call.Rip - syscallBytes) { // for an earlier stop
		if copyMemory(unix.ProcessVMReadv, t.tid, call.Rsp, bytesOf(&frame)) != nil {
			return
		}
		moved += frame.Moved
		call.Orig_rax, call.Rsi, call.Rdx, call.R10, call.R8, call.R9 = frame.Number, frame.Rsi, frame.Rdx, frame.R10, frame.R8, frame.R9
		call.Rsp, call.Rip = frame.Rsp, frame.Rip
	}
	frame = transferFrame{
		Moved: moved, Number: call.Orig_rax, Rsi: call.Rsi, Rdx: call.Rdx, R10: call.R10, R8: call.R8, R9: call.R9, Rsp: call.Rsp, Rip: call.Rip,
	}
	if !t.waitsForAll(&call) {
		return
	} else if flagsOf(&call)&unix.MSG_PEEK != 0 { // it has taken nothing
		t.regs.Rax = negated(restartIfUnhandled)
		return
	}
	call.Rsp -= redZoneBytes + uint64(len(bytesOf(&frame)))
	if !t.planRest(&call, &frame) {
		return
	}
	address, err := s.findFinisher(t)
	if err != nil {
		return
	}
	// The first way waits for the pager, and the second makes a stack grow.
	if copyMemory(unix.ProcessVMWritev, t.tid, call.Rsp, bytesOf(&frame)) != nil {
		if _, err := unix.PtracePokeData(t.tid, uintptr(call.Rsp), bytesOf(&frame)); err != nil {
			return
		}
	}
	call.Rip, call.Rax = address+syscallBytes, negated(restartIfUnhandled)
	t.regs = call
}

func isTransfer(call *unix.PtraceRegs) bool {
	switch call.Orig_rax {
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_SENDFILE:
		return true
	}
	return isReceive(call) && flagsOf(call)&unix.MSG_WAITALL != 0
}

func isReceive(call *unix.PtraceRegs) bool {
	return call.Orig_rax == unix.SYS_RECVFROM || call.Orig_rax == unix.SYS_RECVMSG
}

func flagsOf(call *unix.PtraceRegs) uint32 {
	switch call.Orig_rax {
	case unix.SYS_SENDTO, unix.SYS_SENDMMSG, unix.SYS_RECVFROM:
		return uint32(call.R10)
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		return uint32(call.Rdx)
	}
	return 0
}

// waitsForAll reports whether the call, left alone, would have gone on until it had moved everything or failed.
func (t *tracee) waitsForAll(call *unix.PtraceRegs) bool {
	fd := int(int32(call.Rdi))
	info, err := proc.FDInfo(t.tid, fd)
	if err != nil || info.Number("flags", 8)&unix.O_NONBLOCK != 0 || flagsOf(call)&^(plainFlags|unix.MSG_PEEK) != 0 {
		return false
	}
	link := proc.Path(t.tid, "fd/"+strconv.Itoa(fd))
	name, _ := os.Readlink(link)
	if strings.HasPrefix(name, "socket:") {
		return isStream(link) != (call.Orig_rax == unix.SYS_SENDMMSG) // on a stream its last message may be cut
	}
	// A path may be a named pipe's. A file that has taken less than all takes no more.
	return call.Orig_rax != unix.SYS_SENDFILE && (strings.HasPrefix(name, "pipe:") || strings.HasPrefix(name, "/"))
}

// isStream takes a socket's link in /proc.
func isStream(link string) bool {
	return slices.Contains([]string{"TCP", "TCPv6", "UNIX-STREAM"}, protocolOf(link))
}

func protocolOf(link string) string {
	name := make([]byte, 32)
	_, _ = unix.Getxattr(link, "system.sockprotoname", name) // none if it is closed
	return unix.ByteSliceToString(name)
}

// planRest changes the call, whose stack pointer is at the frame, into the first of those that move the rest. It reports whether there is any.
func (t *tracee) planRest(call *unix.PtraceRegs, frame *transferFrame) bool {
	flags, moved := uint64(flagsOf(call)), frame.Moved
	if moved >= maxTransferBytes {
		return false
	}
	switch call.Orig_rax {
	case unix.SYS_SENDFILE: // the kernel has moved the offset
		call.R10 -= moved
		return moved < frame.R10
	case unix.SYS_SENDMMSG: // it counts messages
		count := min(uint64(uint32(frame.Rdx)), maxPiecesInCall)
		call.Rsi, call.Rdx = call.Rsi+moved*mmsghdrBytes, count-moved
		return moved < count
	case unix.SYS_WRITEV:
		call.Orig_rax = unix.SYS_WRITE
		later, found := t.planPiece(call, frame, messageHeader{Pieces: call.Rsi, Count: uint64(uint32(call.Rdx))})
		frame.SecondRsi, frame.SecondRdx = later.Pieces, later.Count
		return found
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		var header messageHeader
		// Control messages are sent with the first byte, but may arrive with any.
		if copyMemory(unix.ProcessVMReadv, t.tid, call.Rsi, bytesOf(&header)) != nil || isReceive(call) && header.Control != 0 {
			return false
		}
		call.Orig_rax = map[uint64]uint64{unix.SYS_SENDMSG: unix.SYS_SENDTO, unix.SYS_RECVMSG: unix.SYS_RECVFROM}[call.Orig_rax]
		call.R10, call.R8, call.R9 = flags, 0, 0
		later, found := t.planPiece(call, frame, header)
		frame.Header, frame.SecondRdx = later, flags
		frame.SecondRsi = call.Rsp + uint64(len(bytesOf(frame))-len(bytesOf(&later)))
		return found
	}
	call.Rsi, call.Rdx, call.R8, call.R9 = call.Rsi+moved, call.Rdx-moved, 0, 0
	return moved < frame.Rdx
}

// planPiece points the call at the rest of the piece in which a vector was cut, and returns the pieces after it.
func (t *tracee) planPiece(call *unix.PtraceRegs, frame *transferFrame, vector messageHeader) (later messageHeader, found bool) {
	for i, skipped := uint64(0), frame.Moved; i < min(vector.Count, maxPiecesInCall); i++ {
		var piece struct{ start, bytes uint64 }
		if copyMemory(unix.ProcessVMReadv, t.tid, vector.Pieces+i*iovecBytes, bytesOf(&piece)) != nil {
			break
		} else if skipped >= piece.bytes {
			skipped -= piece.bytes
			continue
		}
		call.Rsi, call.Rdx = piece.start+skipped, piece.bytes-skipped
		if later.Pieces, later.Count = vector.Pieces+(i+1)*iovecBytes, vector.Count-i-1; later.Count > 0 {
			frame.FirstBytes, frame.Second = call.Rdx, frame.Number
		}
		return later, true
	}
	return later, false
}
