package member

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestANodesPortsAreKnownPastItsLastPublishedAddress(t *testing.T) {
	node := Node{PeerAddr: "192.0.2.1:7000"}
	for i := range maxPublishedAddresses {
		node.Addresses += fmt.Sprintf("192.0.2.%d ", i+1)
	}
	isClosed := func(to string) bool { return MayListenAt([]Node{node}, netip.MustParseAddrPort(to)) }
	require.True(t, isClosed("192.0.2.32:7000"))
	known.Bug(t, "unpublished-addresses-are-open", func(t known.T) { require.True(t, isClosed("192.0.2.33:7000")) })
}
