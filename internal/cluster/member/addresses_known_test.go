package member

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestANodesPortsAreKnownAtTheAddressOfItsNAT(t *testing.T) {
	const inside, outside = "192.0.2.1:7000", "203.0.113.1:7000"
	isClosed := func(to string) bool { return MayListenAt([]Node{{PeerAddr: inside}}, netip.MustParseAddrPort(to)) }
	require.True(t, isClosed(inside))
	known.Bug(t, "unpublished-addresses-are-open", func(t known.T) { require.True(t, isClosed(outside)) })
}
