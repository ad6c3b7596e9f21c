package duplex

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// lostTime is how long a machine may acknowledge nothing. Its kernel answers for a program that is paused, starved or slow to read.
const lostTime = 10 * time.Second

// ProbeWhenIdle lets IsLost tell of a connection that has nothing to send, too.
func ProbeWhenIdle(conn net.Conn) {
	const idleSeconds, gapSeconds = 5, 2
	if raw := KernelSocket(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) { // if these fail, TCP's own timers remain
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, idleSeconds)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, gapSeconds)
		})
	}
}

// IsLost reports whether the other end's machine has stopped answering. TCP_USER_TIMEOUT would also give up a reader whose window stays shut.
func IsLost(conn net.Conn) bool {
	const unanswered = 2 // one may be on its way
	info := tcpInfo(conn)
	return max(info.Retransmits, info.Probes) >= unanswered && time.Duration(info.Last_ack_recv)*time.Millisecond >= lostTime
}
