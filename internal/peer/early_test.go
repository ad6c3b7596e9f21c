package peer_test

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

// deaf reads nothing until it is released, so that its handshake stops after the hello.
type deaf struct {
	net.Conn
	released <-chan struct{}
	hello    chan<- []byte
}

func (d deaf) Read(p []byte) (int, error) {
	<-d.released
	return d.Conn.Read(p)
}

func (d deaf) Write(p []byte) (int, error) {
	select {
	case d.hello <- bytes.Clone(p):
	default:
	}
	return d.Conn.Write(p)
}

func TestAHeraldArrivesSealedBeforeTheHandshakeEnds(t *testing.T) {
	network, released, hello := new(peertest.Network), make(chan struct{}), make(chan []byte, 1)
	arrived, message := make(chan []byte, 1), bytes.Repeat([]byte("shop"), 100)
	network.Start(t, peer.Options{Self: 2}).OnMessage("wake", func(_ peer.ID, payload []byte) { arrived <- payload })
	from := network.Start(t, peer.Options{Self: 1, Dial: func(ctx context.Context, kind, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, kind, addr)
		return deaf{conn, released, hello}, err
	}})
	done := make(chan error)
	go func() { done <- from.Herald(t.Context(), 2, "wake", message) }()
	select {
	case got := <-arrived:
		require.Equal(t, message, got)
	case err := <-done:
		t.Fatal("nothing arrived: ", err)
	}
	require.NotContains(t, string(<-hello), "shop")
	close(released)
	require.NoError(t, <-done)

	require.NoError(t, from.Herald(t.Context(), 2, "wake", message))
	require.NoError(t, from.Ping(t.Context(), 2))
	require.Empty(t, arrived, "on an open connection a call is as quick")
}

func TestAKeptConnectionOutlastsOneThatWasUsedAfterIt(t *testing.T) {
	network := new(peertest.Network)
	var nodes []*peer.Transport
	for id := range peer.ID(3) {
		nodes = append(nodes, network.Start(t, peer.Options{Self: id + 1, Idle: 20 * time.Millisecond}))
	}
	nodes[0].Keep(2)
	require.NoError(t, nodes[0].Ping(t.Context(), 2))
	for range 2 {
		require.NoError(t, nodes[0].Ping(t.Context(), 3))
		require.Eventually(t, func() bool { return nodes[2].Stats().Connections == 0 }, time.Minute, time.Millisecond)
	}
	require.NoError(t, nodes[0].Ping(t.Context(), 2))
	require.EqualValues(t, 1, nodes[1].Stats().Handshakes)
	require.Positive(t, nodes[0].RoundTrip(2))
	require.Zero(t, nodes[1].RoundTrip(3))
}
