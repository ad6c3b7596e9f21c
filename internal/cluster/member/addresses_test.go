package member

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodesPortsAreKnownAtAllOfItsAddresses(t *testing.T) {
	nodes := []Node{{PeerAddr: "192.0.2.1:7000", APIAddr: "192.0.2.2:7001", Addresses: "192.0.2.1 192.0.2.30"}}
	cases := map[string]bool{
		"192.0.2.1:7000": true, "192.0.2.2:7001": true, "192.0.2.30:7000": true, "192.0.2.30:7001": true,
		"192.0.2.30:80": false, "192.0.2.3:7000": false,
	}
	own, err := machineAddresses()
	require.NoError(t, err)
	for _, address := range own {
		cases[address+":7000"] = true
	}
	for to, want := range cases {
		require.Equal(t, want, MayListenAt(nodes, netip.MustParseAddrPort(to)), to)
	}
}

func TestANodePublishesTheAddressesThatItGains(t *testing.T) {
	if publishedAddresses() == "" {
		t.Skip("this machine has only loopback addresses")
	}
	const atStart = "192.0.2.1"
	l := start(t, configs(t, 1, 1)...)[0]
	l.announceMu.Lock()
	l.self.Addresses = atStart
	l.announceMu.Unlock()
	l.announce()
	require.Eventually(t, func() bool {
		listed, _ := l.record(l.selfID)
		return listed.Addresses != atStart && listed.Addresses != ""
	}, patience, 20*time.Millisecond)
}
