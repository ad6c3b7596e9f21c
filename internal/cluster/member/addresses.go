package member

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"tidewell/internal/wait"
)

// maxPublishedAddresses bounds what a machine with very many adds to everybody's gossip.
const maxPublishedAddresses = 32

// machineAddresses returns the IPv4 addresses at which this machine can be reached from others.
func machineAddresses() (addresses []string, _ error) {
	all, err := net.InterfaceAddrs()
	if err != nil {
		return nil, fmt.Errorf("list this machine's addresses: %w", err)
	}
	for _, addr := range all {
		if network, ok := addr.(*net.IPNet); ok && network.IP.To4() != nil && !network.IP.IsLoopback() {
			addresses = append(addresses, network.IP.String())
		}
	}
	return addresses, nil
}

// publishedAddresses is empty if they are not known.
func publishedAddresses() string {
	addresses, _ := machineAddresses()
	return strings.Join(addresses[:min(len(addresses), maxPublishedAddresses)], " ")
}

// addressLoop publishes the addresses anew when they have changed.
func (l *List) addressLoop() {
	const probesPerLook = 5
	for wait.For(l.ctx, probesPerLook*l.cfg.ProbeGap) {
		addresses := publishedAddresses()
		l.announceMu.Lock()
		changed := addresses != "" && addresses != l.self.Addresses
		if changed {
			l.self.Addresses = addresses
		}
		l.announceMu.Unlock()
		if changed {
			l.announce()
		}
	}
}

// MayListenAt reports whether an IPv4 address and port may be the API or peer port of any of the nodes,
// one of which runs on this machine.
func MayListenAt(nodes []Node, to netip.AddrPort) bool {
	host, port := to.Addr().Unmap().String(), ":"+strconv.Itoa(int(to.Port()))
	isUsed := false
	for _, n := range nodes {
		if !strings.HasSuffix(n.PeerAddr, port) && !strings.HasSuffix(n.APIAddr, port) {
			continue
		}
		isUsed = true
		// A node that is known by name may be at any address.
		at, err := netip.ParseAddrPort(n.PeerAddr)
		if err != nil || at.Addr().Unmap().String() == host || n.APIAddr == host+port || slices.Contains(strings.Fields(n.Addresses), host) {
			return true
		}
	}
	if !isUsed {
		return false
	}
	own, err := machineAddresses() // it may have gained some since it published them
	return err != nil || slices.Contains(own, host)
}
