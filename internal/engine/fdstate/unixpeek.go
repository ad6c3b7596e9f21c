package fdstate

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/sockopt"
)

// whilePeeking has each message come with its sender, which also tells an empty one from the end of file.
var whilePeeking = map[int]int{unix.SO_PEEK_OFF: 0, unix.SO_PASSCRED: 1, unix.SO_PASSPIDFD: 0}

// peekUnix copies the messages that wait on a socket. unread counts the bytes of a stream.
func (c *capturer) peekUnix(fd int, d *description, unread int) (err error) {
	u := d.Unix
	isStream := u.Type == unix.SOCK_STREAM
	if unread == 0 && isStream {
		return nil
	}
	for name, value := range whilePeeking {
		previous, failure := unix.GetsockoptInt(fd, unix.SOL_SOCKET, name)
		if failure == nil {
			failure = unix.SetsockoptInt(fd, unix.SOL_SOCKET, name, value)
		}
		if failure != nil {
			return fmt.Errorf("prepare to peek: %w", failure)
		}
		defer func() { err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, name, previous)) }()
	}
	asksForSenders := slices.ContainsFunc(u.Options, func(o sockopt.Option) bool { return o.Is(unix.SOL_SOCKET, unix.SO_PASSCRED) })
	receive := unix.Recvmsg
	if asksForSenders {
		receive = c.tree.Recvmsg
	}
	buffer, control := make([]byte, MaxArgumentBytes), make([]byte, pageBytes)
	for unread > 0 || !isStream {
		n, controlBytes, flags, _, err := receive(fd, buffer, control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		switch {
		case !isStream && (errors.Is(err, unix.EAGAIN) || err == nil && controlBytes == 0):
			return nil
		case err != nil:
			return fmt.Errorf("copy unread bytes of a Unix socket: %w", err)
		case flags&unix.MSG_TRUNC != 0:
			return busy("a very large unread message on a Unix socket")
		}
		// Charging for empty messages also bounds the loop.
		if err := c.budget.spend(n + pageBytes); err != nil {
			return err
		}
		u.Unread, unread = append(u.Unread, slices.Clone(buffer[:n])), unread-n
		if asksForSenders {
			sender, err := senderIn(control[:controlBytes])
			if err != nil {
				return err
			}
			d.Senders = append(d.Senders, sender)
		}
	}
	return nil
}

// senderIn returns the pid that a message's credentials name.
func senderIn(control []byte) (int, error) {
	messages, _ := unix.ParseSocketControlMessage(control) // the kernel's own
	for _, m := range messages {
		if sender, err := unix.ParseUnixCredentials(&m); err == nil && sender.Pid != 0 {
			return int(sender.Pid), nil
		}
	}
	return 0, busy("an unread message on a Unix socket whose sender is unknown")
}
