package link

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/sockopt"
)

var sendAtOnce = sockopt.Int(unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)

// builder makes sockets in the stack's network namespace, while nothing runs there.
type builder struct {
	ends []end
	uid  int
	fds  []int // by end; -1 until made
	// scaffold, unless -1, is a listener that exists only to make connections through. There is one
	// at a time, since its port may be that of the next connection's client.
	scaffold   int
	scaffoldAt netip.AddrPort // as it was asked for
}

// rebuild returns a socket for each end. Those with a fixed address come first,
// so that the kernel cannot give their ports to the others.
func rebuild(ends []end, uid int) ([]int, error) {
	b := builder{ends: ends, uid: uid, fds: slices.Repeat([]int{-1}, len(ends)), scaffold: -1}
	err := b.each(b.makePair, paired)
	if err == nil {
		err = b.each(b.makeWidowInPlace, orphaned)
	}
	if err == nil {
		err = b.each(b.makeLone, listening, unused)
	}
	if err == nil {
		err = b.each(b.makeWidow, orphaned, reset)
	}
	for i, fd := range b.fds {
		if err == nil {
			err = b.finish(fd, ends[i])
		}
	}
	if err != nil {
		for _, fd := range b.fds {
			if fd >= 0 {
				abort(fd)
			}
		}
		return nil, err
	}
	return b.fds, nil
}

func (b *builder) each(build func(i int) error, conditions ...condition) error {
	defer b.dropScaffold()
	for i, e := range b.ends {
		if b.fds[i] < 0 && slices.Contains(conditions, e.Condition) {
			if err := build(i); err != nil {
				return fmt.Errorf("socket %s of %s: %w", e.Local, e.Part, err)
			}
		}
	}
	return nil
}

func (b *builder) dropScaffold() {
	if b.scaffold >= 0 {
		abort(b.scaffold) // a close would leave it listening in any child that the node is forking
		b.scaffold = -1
	}
}

func (b *builder) makeLone(i int) (err error) {
	if e := b.ends[i]; e.Condition == listening {
		b.fds[i], err = listen(e)
	} else {
		b.fds[i], err = bindShared(e)
	}
	return err
}

// makePair makes both ends of a connection. Once it stands it no longer matters
// who dialled; taking the lower port as the server's lets a pool share a scaffold.
func (b *builder) makePair(server int) (err error) {
	client := b.ends[server].Peer
	if b.ends[client].Local.Port() < b.ends[server].Local.Port() {
		server, client = client, server
	}
	if b.fds[client], b.fds[server], err = b.connection(b.ends[client].Local, b.ends[server].Local); err != nil {
		return err
	}
	return errors.Join(refill(b.fds[client], b.ends[server].Unread), refill(b.fds[server], b.ends[client].Unread))
}

// makeWidowInPlace keeps the addresses of an end whose peer is gone. It leaves to makeWidow one
// whose peer was outside the stack, or had a port that the node holds.
func (b *builder) makeWidowInPlace(i int) error {
	e := b.ends[i]
	if !isInStack(e.Remote.Addr()) {
		return nil
	}
	own, peer, err := b.connection(e.Local, e.Remote)
	if err == nil {
		b.fds[i] = own
		return leave(peer, own, e)
	} else if own >= 0 {
		abort(own)
	}
	return nil
}

// makeWidow makes an end whose peer is gone, by giving it one for a moment.
func (b *builder) makeWidow(i int) (err error) {
	anyPort := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
	own := anyPort
	if !b.ends[i].Local.Addr().Is4() {
		own = netip.AddrPortFrom(netip.AddrFrom16(anyPort.Addr().As16()), 0)
	}
	var peer int
	if b.fds[i], peer, err = b.connection(own, anyPort); err != nil {
		return err
	}
	return leave(peer, b.fds[i], b.ends[i])
}

// leave has a peer send its last bytes to the end, and go as the real one did.
func leave(peer, own int, e end) error {
	if e.Condition == reset {
		defer abort(peer)
	} else {
		defer unix.Close(peer)
	}
	if err := errors.Join(setOptions(peer, []sockopt.Option{sendAtOnce}), deliver(peer, own, e.Unread)); err != nil || !e.Finished {
		return err
	}
	return os.NewSyscallError("shutdown", unix.Shutdown(peer, unix.SHUT_WR))
}

func (b *builder) connection(from, to netip.AddrPort) (client, server int, err error) {
	if b.scaffold < 0 || b.scaffoldAt != to {
		b.dropScaffold()
		scaffold, err := listen(end{Local: to, Backlog: 1})
		if err != nil {
			return -1, -1, err
		}
		b.scaffold, b.scaffoldAt = scaffold, to
	}
	if to.Port() == 0 {
		given, err := localAddress(b.scaffold)
		if err != nil {
			return -1, -1, err
		}
		to = netip.AddrPortFrom(to.Addr(), given.Port())
	}
	if client, err = newSocket(from, reuseAddress); err != nil {
		return -1, -1, err
	}
	if err := connect(client, from, to); err != nil {
		return client, -1, err
	}
	for {
		if server, _, err = unix.Accept4(b.scaffold, unix.SOCK_CLOEXEC); !errors.Is(err, unix.EINTR) {
			return client, server, os.NewSyscallError("accept", err)
		}
	}
}

// deliveryLimit bounds the wait for bytes to cross the loopback.
const deliveryLimit = 10 * time.Second

// deliver is refill for a sender that is about to close, in which nothing may wait: Linux would give up on it.
func deliver(from, to int, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	room := 2*len(data) + 64<<10
	enlarged := []sockopt.Option{sockopt.Int(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, room), sockopt.Int(unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, room)}
	if err := errors.Join(setOptions(to, enlarged), refill(from, data)); err != nil {
		return err
	}
	for deadline := time.Now().Add(deliveryLimit); ; time.Sleep(100 * time.Microsecond) {
		switch queued, err := unix.IoctlGetInt(to, unix.SIOCINQ); {
		case err != nil:
			return fmt.Errorf("count unread bytes: %w", err)
		case queued == len(data):
			return sockopt.Int(unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0).Set(to)
		case time.Now().After(deadline):
			return fmt.Errorf("put back %d unread bytes: only %d arrived: %w", len(data), queued, unix.ENOMEM)
		}
		if err := sockopt.Int(unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1).Set(to); err != nil {
			return err
		}
	}
}

// refill writes what the peer has yet to read. What the peer's buffer does not
// take waits in this one, which is made large enough for the moment.
func refill(fd int, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, len(data)+64<<10); err != nil {
		return fmt.Errorf("enlarge send buffer: %w", err)
	}
	for len(data) > 0 {
		n, err := unix.SendmsgN(fd, data, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if err != nil {
			return fmt.Errorf("put back unread bytes: %w", err)
		}
		data = data[n:]
	}
	return os.NewSyscallError("unlock buffer size", unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0))
}

// finish gives a socket its owner and its own options, now that no port is left to share.
func (b *builder) finish(fd int, e end) error {
	if err := unix.Fchown(fd, b.uid, b.uid); err != nil {
		return fmt.Errorf("give socket to the tenant: %w", err)
	}
	var options []sockopt.Option
	if !slices.ContainsFunc(e.Options, func(o sockopt.Option) bool { return o.Is(unix.SOL_SOCKET, unix.SO_REUSEADDR) }) {
		options = append(options, sockopt.Int(unix.SOL_SOCKET, unix.SO_REUSEADDR, 0))
	}
	if e.Condition == paired || e.Condition == orphaned {
		options = append(options, slices.DeleteFunc(slices.Clone(e.Options), isForSetup)...)
	}
	if err := setOptions(fd, options); err != nil || !e.Shut {
		return err
	}
	return os.NewSyscallError("shutdown", unix.Shutdown(fd, unix.SHUT_WR))
}

// isForSetup picks the options that the kernel refuses on a connection that stands.
func isForSetup(o sockopt.Option) bool {
	return o.Is(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY) || o.Is(unix.IPPROTO_TCP, unix.TCP_FASTOPEN)
}
