package sandbox

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/sockopt"
)

// A listener whose queue is full drops a SYN, and the kernel would repeat it only after a whole second.
// Loopback answers at once or not at all, so a dial starts afresh after gaps that grow between these.
const firstDialGap, maxDialGap = 2 * time.Millisecond, 32 * time.Millisecond

var errQueueFull = errors.New("the listener's queue is full")

// Dial connects to a port on the namespace's loopback.
func (n *Net) Dial(ctx context.Context, port int) (*net.TCPConn, error) {
	return n.dial(ctx, netip.Addr{}, port)
}

// DialAsProxy is like Dial, but comes from ProxyAddr.
func (n *Net) DialAsProxy(ctx context.Context, port int) (*net.TCPConn, error) {
	return n.dialEither(ctx, ProxyAddr, port)
}

// Probe is like Dial, but reaches a port that is diverted.
func (n *Net) Probe(ctx context.Context, port int) (*net.TCPConn, error) {
	return n.dialEither(ctx, probeAddr, port)
}

// dialEither reaches a listener that has only IPv6 too.
func (n *Net) dialEither(ctx context.Context, from netip.Addr, port int) (*net.TCPConn, error) {
	conn, err := n.dial(ctx, from, port)
	if errors.Is(err, unix.ECONNREFUSED) {
		if conn, err := n.dial(ctx, ProxyAddr6, port); err == nil {
			return conn, nil
		}
	}
	return conn, err
}

func (n *Net) dial(ctx context.Context, from netip.Addr, port int) (*net.TCPConn, error) {
	to := netip.AddrPortFrom(loopback, uint16(port))
	if from.Is6() {
		to = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port))
	}
	for gap := firstDialGap; ; gap = min(2*gap, maxDialGap) {
		// The dialer's own connect then finds the socket connected.
		dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, socket syscall.RawConn) (err error) {
			_ = socket.Control(func(fd uintptr) { err = n.connect(int(fd), from, to, gap) }) // it is not closed
			return err
		}}
		var conn net.Conn
		err := n.Do(func() (err error) {
			conn, err = dialer.DialContext(ctx, "tcp", to.String())
			return err
		})
		if err == nil {
			return conn.(*net.TCPConn), nil
		} else if !errors.Is(err, errQueueFull) {
			return nil, err
		}
	}
}

// connect returns once the handshake has ended, well or badly. The kernel keeps the time,
// since a deadline of Go's would also end a good dial whose thread was kept waiting.
func (n *Net) connect(fd int, from netip.Addr, to netip.AddrPort, patience time.Duration) error {
	if from.IsValid() {
		// Only a connect may choose a port whose last connection has just closed.
		if err := unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
			return os.NewSyscallError("setsockopt", err)
		}
		if err := unix.Bind(fd, sockopt.Sockaddr(netip.AddrPortFrom(from, 0))); err != nil {
			return os.NewSyscallError("bind", err)
		}
	}
	// Or its port would be barred to a tenant's listener until a minute after it has closed.
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	// Two at once could both be promised a queue's last place. The loser would seem connected, and not be read for seconds.
	n.connecting.Lock()
	err := unix.Connect(fd, sockopt.Sockaddr(to))
	n.connecting.Unlock()
	if !errors.Is(err, unix.EINPROGRESS) {
		return os.NewSyscallError("connect", err)
	}
	if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(patience.Milliseconds())); ready <= 0 {
		return errQueueFull
	}
	return nil
}
