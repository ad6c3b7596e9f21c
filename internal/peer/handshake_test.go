package peer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

func TestASuccessorIsGreetedOnceASecondAndANewAddressAtOnce(t *testing.T) {
	var network peertest.Network
	caller := network.Start(t, peer.Options{Self: 1})
	network.Start(t, peer.Options{Self: 2})
	network.SetAddr(3, network.Addr(2))
	began := time.Now()
	for range 20 {
		require.ErrorIs(t, caller.Ping(t.Context(), 3), peer.ErrOtherNode)
	}
	require.LessOrEqual(t, caller.Stats().Handshakes, 1+uint64(time.Since(began)/time.Second))

	network.Start(t, peer.Options{Self: 3}).SetReady()
	require.NoError(t, caller.Ping(t.Context(), 3))
}
