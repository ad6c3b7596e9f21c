package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/sockopt"
	"tidewell/internal/host/sandbox"
)

// maxBytesBeforeReset is what a new socket is sure to take at once. A reset would drop the rest.
const maxBytesBeforeReset = 16 << 10

// view is what one socket says about itself.
type view struct {
	fd            int
	info          *unix.TCPInfo
	local, remote netip.AddrPort // remote is invalid unless it is connected
	shut          bool
	condition     condition // if its peer turns out not to be saved with it
}

func inspect(fd int) (v view, err error) {
	v.fd = fd
	if v.info, err = tcpInfo(fd); err != nil {
		return v, err
	}
	if v.local, err = localAddress(fd); err != nil {
		return v, err
	}
	if remote, err := unix.Getpeername(fd); err == nil {
		v.remote = sockopt.AddrPort(remote)
	}
	switch v.info.State {
	case unix.BPF_TCP_LISTEN:
		// Such a connection has no descriptor to read its bytes through, and
		// accepting it here could not be undone for a thaw.
		if v.condition = listening; v.info.Unacked > 0 {
			return v, fmt.Errorf("%w: a connection to port %d waits to be accepted", fdstate.ErrBusy, v.local.Port())
		}
	case unix.BPF_TCP_CLOSE_WAIT:
		v.condition = orphaned
	case unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK:
		v.condition, v.shut = orphaned, true
	case unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_FIN_WAIT2:
		v.condition, v.shut = reset, true
	case unix.BPF_TCP_CLOSE:
		v.condition, err = closedCondition(fd)
		v.shut = v.condition == orphaned
	default:
		v.condition = reset
	}
	return v, err
}

// closedCondition tells a new socket from one that has ended, without taking its pending error.
func closedCondition(fd int) (condition, error) {
	poll := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	_, err := unix.Poll(poll, 0)
	switch {
	case errors.Is(err, unix.EINTR):
		return closedCondition(fd)
	case poll[0].Revents&unix.POLLERR != 0:
		return reset, nil
	case poll[0].Revents&unix.POLLRDHUP != 0:
		return orphaned, nil
	}
	return unused, os.NewSyscallError("poll", err)
}

// hasEndOfFile reports whether a socket that was reset had received its peer's FIN. Reading would tell, but take the pending error.
func hasEndOfFile(fd int) bool {
	size, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
	if size == 0 { // a request to map no bytes, which only the end of file fails in this way
		return errors.Is(sockopt.Get(fd, unix.IPPROTO_TCP, unix.TCP_ZEROCOPY_RECEIVE, make([]byte, 16)), unix.EIO)
	}
	// The count that comes with a read includes the FIN, and the one above does not.
	asked, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_INQ)
	if err != nil || unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_INQ, 1) != nil {
		return false
	}
	defer func() { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_INQ, asked) }() // it has just worked
	control := make([]byte, 256)
	_, n, _, _, _ := unix.Recvmsg(fd, make([]byte, 1), control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	messages, _ := unix.ParseSocketControlMessage(control[:n])
	return slices.ContainsFunc(messages, func(m unix.SocketControlMessage) bool {
		return m.Header.Level == unix.IPPROTO_TCP && m.Header.Type == unix.TCP_CM_INQ && int(binary.NativeEndian.Uint32(m.Data)) > size
	})
}

func tcpInfo(fd int) (*unix.TCPInfo, error) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return info, os.NewSyscallError("read TCP state", err)
}

// unpairedBytes returns what an end whose peer is not saved with it has yet to read.
func (t *Table) unpairedBytes(v view) ([]byte, error) {
	if v.condition == orphaned {
		return unread(v.fd)
	} else if v.condition != reset {
		return nil, nil
	} else if v.info.State != unix.BPF_TCP_CLOSE {
		return nil, t.checkPeer(v)
	}
	// Peeking at an empty socket would swallow its pending error.
	size, err := unix.IoctlGetInt(v.fd, unix.SIOCINQ)
	if size > maxBytesBeforeReset {
		return nil, &fdstate.Unsupported{What: fmt.Sprintf("more than %d unread bytes on a TCP connection that was reset", maxBytesBeforeReset)}
	} else if size == 0 {
		return nil, os.NewSyscallError("count unread bytes", err)
	}
	return unread(v.fd)
}

// isInStack reports whether a peer is a part or the node, and no server outside.
func isInStack(peer netip.Addr) bool {
	return peer.IsLoopback() || peer.Unmap() == sandbox.ProxyAddr || peer == sandbox.ProxyAddr6
}

// checkPeer fails while a local sender that has closed its end still has bytes on their way,
// or a listener has yet to take the connection up. No descriptor leads to those.
func (t *Table) checkPeer(v view) error {
	own := routeOf(v.local, v.remote)
	if !isInStack(own.remote.Addr()) {
		return nil
	}
	return t.options.InNet(func() error {
		peer, err := netlink.SocketGet(net.TCPAddrFromAddrPort(own.remote), net.TCPAddrFromAddrPort(own.local))
		switch {
		case err != nil: // there is no such socket
		case peer.State == unix.BPF_TCP_SYN_RECV:
			return fmt.Errorf("%w: a connection to port %d waits to be accepted", fdstate.ErrBusy, own.remote.Port())
		case peer.INode == 0 && peer.WQueue > 0:
			return errMoving
		}
		return nil
	})
}
