package duplex

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// innermost returns the connection under TLS and other wrappers.
func innermost(conn net.Conn) net.Conn {
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return conn
		}
		conn = wrapper.NetConn()
	}
}

// KernelSocket returns the socket under a connection, or nil if it has none.
func KernelSocket(conn net.Conn) (raw syscall.RawConn) {
	if kernel, ok := innermost(conn).(syscall.Conn); ok {
		raw, _ = kernel.SyscallConn()
	}
	return raw
}

// ResetOnClose sets whether the other end will see a failure, and not a clean end, when
// the connection is closed. That holds even if it is closed by the death of this process.
func ResetOnClose(conn net.Conn, reset bool) {
	var linger unix.Linger
	if reset {
		linger.Onoff = 1
	}
	if raw := KernelSocket(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
	}
}

// tcpInfo returns zeros for a connection that is closed, or is not TCP.
func tcpInfo(conn net.Conn) (info unix.TCPInfo) {
	if raw := KernelSocket(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
	}
	return info
}

// HeardWithin reports whether the kernel has got bytes on an open connection that lately.
func HeardWithin(conn net.Conn, d time.Duration) bool {
	info := tcpInfo(conn)
	return info.State == unix.BPF_TCP_ESTABLISHED && time.Duration(info.Last_data_recv)*time.Millisecond < d
}

// SinceHeard returns how long ago the kernel last got bytes on a TCP connection, or made it.
func SinceHeard(conn net.Conn) time.Duration {
	return time.Duration(tcpInfo(conn).Last_data_recv) * time.Millisecond
}

// HasHeardEnd reports whether the kernel has got all that will come, so that no read can block.
func HasHeardEnd(conn net.Conn) bool {
	state := tcpInfo(conn).State
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE
}

// ShortestRoundTrip returns the kernel's figure for a TCP connection, or zero.
func ShortestRoundTrip(conn net.Conn) time.Duration {
	if micros := tcpInfo(conn).Min_rtt; micros != math.MaxUint32 {
		return time.Duration(micros) * time.Microsecond
	}
	return 0
}

// Drop closes a connection without the farewell of TLS, which would vouch for a clean end, and could block.
func Drop(conn net.Conn) {
	_, _ = innermost(conn).Close(), conn.Close()
}
