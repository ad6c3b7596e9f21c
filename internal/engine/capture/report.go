package capture

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// Tasks that are being rebuilt report to the node over one SOCK_SEQPACKET socket.
// A message is a 64-bit subject and perhaps a descriptor, and the kernel adds the
// sender's pid. Each process closes the socket when it is ready to run.
const (
	reportFailure = -1
	reportTrap    = -2 // with the listener of the pager's filter
	reportBequest = -3 // with the userfaultfd of a parent that is loaded before it forks
	// Any other subject is the index of an address space, with its userfaultfd.
)

type report struct{ subject, pid, fd int }

// sendReport adds a step that sends the subject and the task's descriptor fd.
func sendReport(t *stub.Table, socket, subject, fd int) {
	rights := unix.UnixRights(fd)
	header := t.Words(0, 0, t.Words(t.Words(subject), 8), 1, rights, len(rights), 0)
	t.Call(unix.SYS_SENDMSG, socket, header, 0).Note("report to the node")
}

// reportSocket returns the node's end and the tree's.
func reportSocket() (*os.File, int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, 0, fmt.Errorf("make report socket: %w", err)
	}
	if err := errors.Join(unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_PASSCRED, 1), unix.SetNonblock(pair[0], true)); err != nil {
		unix.Close(pair[0])
		unix.Close(pair[1])
		return nil, 0, fmt.Errorf("make report socket: %w", err)
	}
	return os.NewFile(uintptr(pair[0]), "reports"), pair[1], nil
}

// receiveReport returns io.EOF once every task has closed the socket.
func receiveReport(socket *os.File) (report, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return report{}, err
	}
	var subject [8]byte
	control := make([]byte, unix.CmsgSpace(4)+unix.CmsgSpace(unix.SizeofUcred))
	var size, controlSize int
	waitErr := raw.Read(func(fd uintptr) bool {
		size, controlSize, _, _, err = unix.Recvmsg(int(fd), subject[:], control, unix.MSG_CMSG_CLOEXEC)
		return !errors.Is(err, unix.EAGAIN)
	})
	if err = errors.Join(waitErr, err); err != nil {
		return report{}, fmt.Errorf("receive report: %w", err)
	}
	if size == 0 {
		return report{}, io.EOF
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlSize])
	if err != nil {
		return report{}, fmt.Errorf("parse report: %w", err)
	}
	r := report{subject: int(le.Uint64(subject[:])), fd: -1}
	for _, message := range messages {
		if fds, err := unix.ParseUnixRights(&message); err == nil && len(fds) > 0 {
			r.fd = fds[0]
		} else if sender, err := unix.ParseUnixCredentials(&message); err == nil {
			r.pid = int(sender.Pid)
		}
	}
	if r.fd < 0 && r.subject != reportFailure {
		return report{}, fmt.Errorf("receive a descriptor: %w", unix.EMFILE)
	}
	return r, nil
}
