package capture

import (
	"cmp"
	"math/bits"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// socketWait is the part of a transferFrame for a ppoll before the first call. A call on TCP
// that has moved nothing would take the socket's error, which belongs to the program's next call.
type socketWait struct {
	Pending uint64
	Poll    unix.PollFd
	// The family and port of each end. A ppoll goes by the descriptor's number, which another thread may reuse.
	Peer, Local uint32
	_           uint64 // for the kernel's answers
	// The call that follows.
	Number, Rsi, Rdx, R10 uint64
	Timeout               unix.Timespec
}

// The offsets of Wait.Poll and Wait.Timeout in a transferFrame.
const pollAt, timeoutAt = 120, 176

// planWait puts a ppoll before the call, if that would wait just as the call does.
func (t *tracee) planWait(call *unix.PtraceRegs, frame *transferFrame) {
	wait := socketWait{Pending: 1, Number: call.Orig_rax, Rsi: call.Rsi, Rdx: call.Rdx, R10: call.R10}
	wait.Poll = unix.PollFd{Fd: int32(call.Rdi), Events: unix.POLLOUT}
	timeoutOption := unix.SO_SNDTIMEO
	if isReceive(call) {
		wait.Poll.Events, timeoutOption = unix.POLLIN, unix.SO_RCVTIMEO
	}
	if protocol := protocolOf(t.linkOf(call)); protocol != "TCP" && protocol != "TCPv6" {
		return
	}
	socket, err := t.copyDescriptor(int(wait.Poll.Fd))
	if err != nil {
		return
	}
	defer unix.Close(socket)
	timeout, timeoutErr := unix.GetsockoptTimeval(socket, unix.SOL_SOCKET, timeoutOption)
	least, leastErr := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVLOWAT)
	peer, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEERNAME)
	if cmp.Or(timeoutErr, leastErr, err) != nil || isReceive(call) && least > 1 { // a ppoll might want more bytes than are to come
		return
	}
	wait.Peer, wait.Local = uint32(peer), uint32(uint16(peer))|uint32(bits.ReverseBytes16(localPort(socket)))<<16
	call.Orig_rax, call.Rdi, call.Rsi, call.Rdx, call.R10 = unix.SYS_PPOLL, call.Rsp+pollAt, 1, 0, 0
	if timeout.Nano() != 0 {
		wait.Timeout, call.Rdx = unix.NsecToTimespec(timeout.Nano()), call.Rsp+timeoutAt
	}
	frame.Wait = wait
}

func (t *tracee) copyDescriptor(number int) (int, error) {
	status, err := proc.Status(t.tid)
	if err != nil {
		return 0, err
	}
	pidfd, err := unix.PidfdOpen(status.Int("Tgid"), 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(pidfd)
	return unix.PidfdGetfd(pidfd, number, 0)
}

func localPort(socket int) uint16 {
	name, _ := unix.Getsockname(socket)
	switch name := name.(type) {
	case *unix.SockaddrInet4:
		return uint16(name.Port)
	case *unix.SockaddrInet6:
		return uint16(name.Port)
	}
	return 0
}
