package link

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/sockopt"
)

var reuseAddress = sockopt.Int(unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)

// newSocket returns a blocking socket with options, bound to local unless its port is 0.
func newSocket(local netip.AddrPort, options ...sockopt.Option) (int, error) {
	fd, err := unix.Socket(sockopt.Family(local), unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("make socket: %w", err)
	}
	err = setOptions(fd, options)
	if err == nil && local.Port() != 0 {
		err = os.NewSyscallError("bind "+local.String(), unix.Bind(fd, sockopt.Sockaddr(local)))
	}
	if err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

func setOptions(fd int, options []sockopt.Option) error {
	for _, o := range options {
		if err := o.Set(fd); err != nil {
			return err
		}
	}
	return nil
}

// bindShared binds a socket beside the connections that are already on its port.
func bindShared(e end) (int, error) {
	return newSocket(e.Local, append([]sockopt.Option{reuseAddress}, e.Options...)...)
}

func listen(e end) (int, error) {
	fd, err := bindShared(e)
	if err != nil {
		return -1, err
	}
	if err := unix.Listen(fd, e.Backlog); err != nil {
		unix.Close(fd)
		return -1, fmt.Errorf("listen on %s: %w", e.Local, err)
	}
	return fd, nil
}

// connect connects a blocking socket of the same family as local.
func connect(fd int, local, remote netip.AddrPort) error {
	address := remote.Addr().Unmap()
	if !local.Addr().Is4() {
		address = netip.AddrFrom16(address.As16())
	}
	to := sockopt.Sockaddr(netip.AddrPortFrom(address, remote.Port()))
	for {
		if err := unix.Connect(fd, to); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("connect to "+remote.String(), err)
		}
	}
}

// acceptAll empties a listener's queue.
func acceptAll(listener int) (fds []int) {
	if unix.SetNonblock(listener, true) != nil {
		return nil
	}
	for {
		fd, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
		if err == nil {
			fds = append(fds, fd)
		} else if !errors.Is(err, unix.ECONNABORTED) {
			return fds
		}
	}
}

func abort(fd int) {
	disconnect(fd)
	unix.Close(fd)
}

func localAddress(fd int) (netip.AddrPort, error) {
	sa, err := unix.Getsockname(fd)
	return sockopt.AddrPort(sa), os.NewSyscallError("getsockname", err)
}

// peek copies the first bytes that a socket has to read.
func peek(fd, size int) ([]byte, error) {
	if size == 0 {
		return nil, nil
	}
	data := make([]byte, size)
	n, _, err := unix.Recvfrom(fd, data, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return data[:max(n, 0)], os.NewSyscallError("peek", err)
}
