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
