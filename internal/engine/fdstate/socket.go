package fdstate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/sockopt"
)

func (c *capturer) describeSocket(fd int, d *description) error {
	var family, socketType, protocol int
	for name, value := range map[int]*int{unix.SO_DOMAIN: &family, unix.SO_TYPE: &socketType, unix.SO_PROTOCOL: &protocol} {
		var err error
		if *value, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, name); err != nil {
			return fmt.Errorf("identify socket: %w", err)
		}
	}
	internet := family == unix.AF_INET || family == unix.AF_INET6
	switch {
	case family == unix.AF_UNIX:
		d.Kind, d.Unix = kindUnix, &unixSocket{Type: socketType} // the rest once all are known
		return nil
	case internet && protocol == unix.IPPROTO_UDP:
		return describeUDP(fd, d)
	case internet && protocol == unix.IPPROTO_TCP:
		if claimed, err := c.claim(fd, d); claimed || err != nil {
			return err
		}
		return unsupported("a TCP socket that nothing outside the program looks after")
	case family == unix.AF_NETLINK:
		return unsupported("a netlink socket")
	}
	return unsupported("a socket of family %d, type %d and protocol %d", family, socketType, protocol)
}

func describeUDP(fd int, d *description) error {
	events, err := readiness(fd)
	if err != nil {
		return err
	} else if events&unix.POLLIN != 0 {
		return busy("an unread UDP datagram")
	}
	local, err := unix.Getsockname(fd)
	if err != nil {
		return fmt.Errorf("read UDP address: %w", err)
	}
	remote, err := unix.Getpeername(fd)
	if err != nil && !errors.Is(err, unix.ENOTCONN) {
		return fmt.Errorf("read UDP peer: %w", err)
	}
	d.Kind, d.UDP = kindUDP, &udpSocket{Local: sockopt.AddrPort(local), Remote: sockopt.AddrPort(remote)}
	if d.UDP.Options, err = ReadOptions(fd); err != nil {
		return err
	}
	queuesErrors := slices.ContainsFunc(d.UDP.Options, func(o sockopt.Option) bool {
		return o.Is(unix.IPPROTO_IP, unix.IP_RECVERR) || o.Is(unix.IPPROTO_IPV6, unix.IPV6_RECVERR)
	})
	// Asking for the error would take it. No datagram leaves a stack, so only one can come.
	if d.Refused = events&unix.POLLERR != 0; d.Refused && (queuesErrors || !d.UDP.Remote.IsValid() || d.UDP.mayBeOverheard()) {
		return busy("an unread error on a UDP socket")
	}
	memory := make([]byte, 4*unix.SK_MEMINFO_VARS)
	if err := sockopt.Get(fd, unix.SOL_SOCKET, unix.SO_MEMINFO, memory); err != nil {
		return fmt.Errorf("read a UDP socket's memory: %w", err)
	} else if binary.NativeEndian.Uint32(memory[4*unix.SK_MEMINFO_OPTMEM:]) > 0 { // no call lists them
		return unsupported("a UDP socket with multicast groups or IPv6 headers")
	}
	return nil
}

// deafAddress returns where the socket's datagrams are refused. Nothing can listen on port 0, but an IPv6 socket
// cannot send there over IPv4. It uses its own port on a spare address: its binding keeps wildcard listeners off that.
func (u *udpSocket) deafAddress() netip.AddrPort {
	if u.Local.Addr().Is4In6() {
		return netip.AddrPortFrom(netip.MustParseAddr("::ffff:127.255.255.254"), u.Local.Port())
	}
	return netip.AddrPortFrom(u.Local.Addr(), 0)
}

// mayBeOverheard reports whether a socket that shares the port could listen at deafAddress.
func (u *udpSocket) mayBeOverheard() bool {
	return u.deafAddress() == u.Local || u.deafAddress().Port() != 0 && slices.ContainsFunc(u.Options, func(o sockopt.Option) bool {
		return o.Is(unix.SOL_SOCKET, unix.SO_REUSEADDR) || o.Is(unix.SOL_SOCKET, unix.SO_REUSEPORT)
	})
}

// ReadOptions is sockopt.Read, but refuses a socket that would lose its filter.
func ReadOptions(fd int) ([]sockopt.Option, error) {
	if sockopt.HasFilter(fd) {
		return nil, unsupported("a socket with a filter")
	}
	return sockopt.Read(fd)
}

func (s *script) openUDP(d *description, cloexec, at int) {
	u := d.UDP
	s.expect(at, "make UDP socket", unix.SYS_SOCKET, sockopt.Family(u.Local), unix.SOCK_DGRAM|cloexec, 0)
	s.setOptions(at, u.Options)
	if u.Local.Port() != 0 {
		address := cInternetAddress(u.Local)
		s.call("bind UDP socket to "+u.Local.String(), unix.SYS_BIND, at, address, len(address))
	}
	if d.Refused {
		address := cInternetAddress(u.deafAddress())
		const what, patienceMillis = "have a datagram refused", 10_000
		s.call(what, unix.SYS_CONNECT, at, address, len(address))
		s.call(what, unix.SYS_SENDTO, at, 0, 0, 0, 0, 0)
		s.expect(1, what, unix.SYS_POLL, cStruct(unix.PollFd{Fd: int32(at)}), 1, patienceMillis)
	}
	if u.Remote.IsValid() {
		address := cInternetAddress(u.Remote)
		s.call("connect UDP socket to "+u.Remote.String(), unix.SYS_CONNECT, at, address, len(address))
	}
	s.setNewFlags(at, d.Flags)
}

func (s *script) setOptions(fd int, options []sockopt.Option) {
	for _, o := range options {
		s.call("set socket option", unix.SYS_SETSOCKOPT, fd, o.Level, o.Name, o.Value, len(o.Value))
	}
}

func cInternetAddress(a netip.AddrPort) []byte {
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, a.Port()))
	if a.Addr().Is4() {
		return cStruct(unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: a.Addr().As4()})
	}
	return cStruct(unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: a.Addr().As16()})
}
