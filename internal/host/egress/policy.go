package egress

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// closedRanges are not the public Internet. Sandboxes have no IPv6 route.
var closedRanges = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("10.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"), // carrier NAT, VPN meshes, one cloud's metadata
	netip.MustParsePrefix("127.0.0.0/8"),
	netip.MustParsePrefix("168.63.129.16/32"), // Azure's host agent
	netip.MustParsePrefix("169.254.0.0/16"),
	netip.MustParsePrefix("172.16.0.0/12"),
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("192.168.0.0/16"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("224.0.0.0/3"), // multicast and reserved
}

// Policy says where tenants may connect. The zero value allows the public Internet.
type Policy struct {
	// Allowed opens ranges that are closed by default, this machine's addresses included.
	Allowed []netip.Prefix
	// Reserved reports the addresses and ports of the cluster's own services, which
	// stay closed whatever is allowed. It may be nil.
	Reserved func(netip.AddrPort) bool
}

// check returns why a destination is closed, or nil.
func (p Policy) check(to netip.AddrPort, own func() ([]net.Addr, error)) error {
	addr := to.Addr().Unmap()
	contains := func(r netip.Prefix) bool { return r.Contains(addr) }
	switch {
	case p.Reserved != nil && p.Reserved(netip.AddrPortFrom(addr, to.Port())):
		return fmt.Errorf("%s belongs to the cluster itself", to)
	case slices.ContainsFunc(p.Allowed, contains):
		return nil
	case !addr.Is4() || slices.ContainsFunc(closedRanges, contains):
		return fmt.Errorf("%s is not a public address; an operator can open it with --allow-range", addr)
	}
	addrs, err := own()
	if err != nil {
		return fmt.Errorf("list the node's addresses: %w", err)
	}
	for _, a := range addrs {
		if network, ok := a.(*net.IPNet); ok && network.IP.Equal(addr.AsSlice()) {
			return fmt.Errorf("%s is the node's own address; an operator can open it with --allow-range", addr)
		}
	}
	return nil
}
