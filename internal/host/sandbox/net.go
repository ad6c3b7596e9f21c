package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

var (
	// ResolverAddr is the name server that tenants are told of.
	ResolverAddr = netip.MustParseAddrPort("127.0.0.53:53")
	// ProxyAddr is where an app's requests come from. It is private, which frameworks take for a proxy's, and not the sandbox's own.
	ProxyAddr = netip.MustParseAddr("10.255.255.254")
	// ProxyAddr6 takes its place for an app that listens only on IPv6.
	ProxyAddr6 = netip.MustParseAddr("fdff:ffff:ffff::fe")
	// ownAddr is the source of outbound connections: RFC 7600's dummy address.
	// Without one that is not loopback, getaddrinfo would take IPv4 for absent.
	ownAddr = netip.MustParseAddr("192.0.0.8")

	loopback  = netip.MustParseAddr("127.0.0.1")
	probeAddr = netip.MustParseAddr("127.0.0.2") // the source of probes
)

const loopbackIndex = 1

// Net is a network namespace with no device but loopback: no packet can leave it.
// What a tenant sends elsewhere arrives at two sockets that the node holds.
type Net struct {
	// Exit accepts the TCP connections to ResolverAddr, to diverted ports, and to any
	// address that is not loopback. Their local address is the one that the tenant dialled.
	Exit *net.TCPListener
	// Resolver receives the datagrams to ResolverAddr.
	Resolver *net.UDPConn

	namespace, home *os.File
	steering        *ebpf.Map
	resources       []io.Closer
	connecting      sync.Mutex
}

func newNet(home *os.File) (*Net, error) {
	n := &Net{home: home}
	err := n.visit(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, n.configure)
	if err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

func (n *Net) configure() (err error) {
	if n.namespace, err = openNamespace("net"); err != nil {
		return err
	}
	n.resources = append(n.resources, n.namespace)
	// MPTCP sockets cannot be saved, and Go's listeners would ask for them.
	if err := writeControl("/proc/sys/net/mptcp/enabled", "0"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := writeControl("/proc/sys/net/ipv4/ip_unprivileged_port_start", "0"); err != nil {
		return err
	}
	if err := routeAllToLoopback(); err != nil {
		return fmt.Errorf("set up loopback: %w", err)
	}
	if n.Resolver, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(ResolverAddr)); err != nil {
		return err
	}
	n.resources = append(n.resources, n.Resolver)
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	exit, err := config.Listen(context.Background(), "tcp4", ResolverAddr.String())
	if err != nil {
		return err
	}
	n.Exit = exit.(*net.TCPListener)
	n.resources = append(n.resources, exit)
	if err := n.steerToExit(); err != nil {
		return fmt.Errorf("steer outbound connections: %w", err)
	}
	return nil
}

func routeAllToLoopback() error {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer handle.Close()
	device := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: loopbackIndex, Name: "lo"}}
	if err := handle.LinkSetUp(device); err != nil {
		return err
	}
	if err := handle.AddrAdd(device, &netlink.Addr{IPNet: netlink.NewIPNet(ownAddr.AsSlice())}); err != nil {
		return err
	}
	if err := admitProxyAddr6(handle); err != nil {
		return err
	}
	return handle.RouteAdd(&netlink.Route{
		LinkIndex: loopbackIndex,
		Dst:       &net.IPNet{IP: net.IPv4zero.To4(), Mask: net.CIDRMask(0, 32)},
		Src:       ownAddr.AsSlice(),
		Type:      unix.RTN_LOCAL,
		Table:     unix.RT_TABLE_LOCAL,
		Scope:     netlink.SCOPE_HOST,
	})
}

// admitProxyAddr6 makes it local without giving it to the device, where it would make getaddrinfo take IPv6 for present.
func admitProxyAddr6(handle *netlink.Handle) error {
	err := writeControl("/proc/sys/net/ipv6/ip_nonlocal_bind", "1")
	if err == nil {
		err = handle.RouteAdd(&netlink.Route{LinkIndex: loopbackIndex, Dst: netlink.NewIPNet(ProxyAddr6.AsSlice()), Type: unix.RTN_LOCAL, Table: unix.RT_TABLE_LOCAL})
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EACCES) { // the machine has turned IPv6 off
		return nil
	}
	return err
}

// Do runs fn in the namespace, on the calling goroutine. Sockets that it makes stay there.
func (n *Net) Do(fn func() error) error {
	return n.visit(func() error { return enter(n.namespace, unix.CLONE_NEWNET) }, fn)
}

func (n *Net) visit(move, fn func() error) error {
	runtime.LockOSThread()
	if err := move(); err != nil {
		runtime.UnlockOSThread()
		return err
	}
	err := fn()
	if stuck := enter(n.home, unix.CLONE_NEWNET); stuck != nil {
		return errors.Join(err, stuck) // the thread stays locked, and ends with the goroutine
	}
	runtime.UnlockOSThread()
	return err
}

// sockets lists the namespace's TCP sockets.
func (n *Net) sockets() (all []*netlink.Socket, _ error) {
	err := n.Do(func() error {
		for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
			sockets, err := netlink.SocketDiagTCP(family)
			if err != nil {
				return err
			}
			all = append(all, sockets...)
		}
		return nil
	})
	return all, err
}

// ListeningPorts returns, in order, the TCP ports on which tenants listen.
func (n *Net) ListeningPorts() ([]int, error) {
	var ports []int
	sockets, err := n.sockets()
	for _, socket := range sockets {
		if socket.State == netlink.TCP_LISTEN && socket.ID.SourcePort != ResolverAddr.Port() {
			ports = append(ports, int(socket.ID.SourcePort))
		}
	}
	slices.Sort(ports)
	return slices.Compact(ports), err
}

// HasCallers reports whether a connection to a port may still be open at the end that has made it.
func (n *Net) HasCallers(port int) bool {
	sockets, err := n.sockets()
	return err != nil || slices.ContainsFunc(sockets, func(socket *netlink.Socket) bool {
		return socket.INode != 0 && int(socket.ID.DestinationPort) == port
	})
}

// Unread returns how many bytes wait in each TCP socket that it could list, by its local and remote address.
func (n *Net) Unread() map[[2]netip.AddrPort]int {
	end := func(ip net.IP, port uint16) netip.AddrPort {
		addr, _ := netip.AddrFromSlice(ip)
		return netip.AddrPortFrom(addr.Unmap(), port)
	}
	unread := map[[2]netip.AddrPort]int{}
	sockets, _ := n.sockets()
	for _, socket := range sockets {
		if id := socket.ID; socket.RQueue > 0 {
			unread[[2]netip.AddrPort{end(id.Source, id.SourcePort), end(id.Destination, id.DestinationPort)}] = int(socket.RQueue)
		}
	}
	return unread
}

// HoldsOtherEnd reports whether a process may still have the other end of a connection from Dial open.
func (n *Net) HoldsOtherEnd(conn *net.TCPConn) bool {
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	sockets, err := n.sockets()
	return err != nil || slices.ContainsFunc(sockets, func(socket *netlink.Socket) bool {
		return socket.INode != 0 && int(socket.ID.SourcePort) == far.Port && int(socket.ID.DestinationPort) == near.Port
	})
}

func (n *Net) close() {
	for _, resource := range n.resources {
		_ = resource.Close()
	}
}
