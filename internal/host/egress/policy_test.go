package egress

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPolicy(t *testing.T) {
	own := func() ([]net.Addr, error) {
		return []net.Addr{&net.IPNet{IP: net.ParseIP("203.0.113.1"), Mask: net.CIDRMask(24, 32)}}, nil
	}
	policy := Policy{
		Allowed:  []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")},
		Reserved: func(to netip.AddrPort) bool { return to.Port() == 7000 },
	}
	for to, want := range map[string]string{
		"203.0.113.2:443":      "",
		"10.1.0.1:5432":        "",
		"203.0.113.1:443":      "the node's own address",
		"203.0.113.2:7000":     "the cluster itself",
		"10.1.0.1:7000":        "the cluster itself",
		"10.2.0.1:80":          "not a public address",
		"0.0.0.1:80":           "not a public address",
		"127.0.0.2:80":         "not a public address",
		"169.254.7.7:80":       "not a public address",
		"100.64.0.1:80":        "not a public address",
		"[::ffff:10.2.0.1]:80": "not a public address",
		"[2001:db8::1]:80":     "not a public address",
	} {
		if err := policy.check(netip.MustParseAddrPort(to), own); want == "" {
			require.NoError(t, err, to)
		} else {
			require.ErrorContains(t, err, want, to)
		}
	}
}

func TestParseNameServers(t *testing.T) {
	got := parseNameServers("# nameserver 192.0.2.9\nsearch example.test\nnameserver 192.0.2.1\r\nnameserver  2001:db8::1\nnameserver\n")
	require.Equal(t, []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:53"), netip.MustParseAddrPort("[2001:db8::1]:53")}, got)
	require.Len(t, parseNameServers(""), 1)
}

func TestAServerThatFailsIsPassedOver(t *testing.T) {
	const serverFailure, noSuchName, refused = 2, 3, 5
	for want, codes := range map[byte][]uint16{0: {serverFailure, refused, 0}, noSuchName: {noSuchName, 0}, refused: {serverFailure, refused}} {
		g := &Gateway{ctx: t.Context(), queriesOut: make(chan struct{}, 1)}
		for _, code := range codes { // a server's port is its answer
			g.opts.NameServers = append(g.opts.NameServers, netip.AddrPortFrom(netip.IPv6Loopback(), code))
		}
		g.opts.Dial = func(_ context.Context, _, address string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				_, _ = far.Read(make([]byte, 1))
				_, _ = far.Write([]byte{0, 0, 0x80, 0x80 | byte(netip.MustParseAddrPort(address).Port())})
			}()
			return near, nil
		}
		require.Equal(t, 0x80|want, g.resolve([]byte{0})[3])
	}
}
