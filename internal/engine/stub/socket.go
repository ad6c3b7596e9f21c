package stub

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Send writes one message, with descriptors, to a non-blocking Unix socket.
func Send(socket *os.File, message []byte, fds ...int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	waitErr := raw.Write(func(fd uintptr) bool {
		err = unix.Sendmsg(int(fd), message, rights, nil, unix.MSG_NOSIGNAL)
		return !errors.Is(err, unix.EAGAIN)
	})
	return errors.Join(waitErr, err)
}

// receive returns the next message, which is empty at the end.
func receive(socket *os.File) (message []byte, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	waitErr := raw.Read(func(fd uintptr) bool {
		var size int
		if size, _, err = unix.Recvfrom(int(fd), nil, unix.MSG_PEEK|unix.MSG_TRUNC); err != nil {
			return !errors.Is(err, unix.EAGAIN)
		}
		message = make([]byte, size)
		_, err = unix.Read(int(fd), message)
		return true
	})
	return message, errors.Join(waitErr, err)
}

// PeerPID returns the pid that SO_PEERCRED gives for one of the node's sockets inside the namespace, or 0.
func (i *Init) PeerPID(socket int) (int, error) {
	t := &Table{}
	credentials := t.Space(unix.SizeofUcred)
	t.Call(unix.SYS_GETSOCKOPT, t.Take(socket), unix.SOL_SOCKET, unix.SO_PEERCRED, credentials, t.Words(unix.SizeofUcred)).Note("ask for a socket's peer")
	if err := i.Run(t); err != nil {
		return 0, err
	}
	return int(le.Uint32(t.Data(credentials, unix.SizeofUcred))), nil
}

// Recvmsg is that call as the sandbox makes it, so that credentials have its pids. It must not block.
func (i *Init) Recvmsg(socket int, data, control []byte, flags int) (dataBytes, controlBytes, gotFlags int, _ unix.Sockaddr, err error) {
	t := &Table{}
	dataAt, controlAt := t.Space(len(data)), t.Space(len(control))
	header := t.Words(0, 0, t.Words(dataAt, len(data)), 1, controlAt, len(control), 0)
	call := t.Call(unix.SYS_RECVMSG, t.Take(socket), header, flags).Allow()
	if err := i.Run(t); err != nil {
		return 0, 0, 0, nil, err
	} else if dataBytes = int(call.Result()); dataBytes < 0 {
		return 0, 0, 0, nil, unix.Errno(-dataBytes)
	}
	copy(data, t.Data(dataAt, dataBytes))
	copy(control, t.Data(controlAt, len(control)))
	const controlBytesAt, flagsAt = 40, 48
	filled := t.Data(header, unix.SizeofMsghdr)
	return dataBytes, int(le.Uint64(filled[controlBytesAt:])), int(le.Uint32(filled[flagsAt:])), nil, nil
}
