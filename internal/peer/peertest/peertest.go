// Package peertest starts real transports on loopback for tests.
package peertest

import (
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"tidewell/internal/peer"
)

// Key is the cluster key of every test network.
var Key = []byte("a cluster key for tests only")

// Network is a set of transports that know each other's addresses.
type Network struct {
	addrs sync.Map // peer.ID -> string
}

// New starts n connected transports, with IDs 1 to n.
func New(t testing.TB, n int) []*peer.Transport {
	network := new(Network)
	transports := make([]*peer.Transport, n)
	for i := range transports {
		transports[i] = network.Start(t, peer.Options{Self: peer.ID(i + 1)})
	}
	return transports
}

// Start adds a node, by default on a free port, or restarts one that was closed. It is closed
// when the test ends.
func (n *Network) Start(t testing.TB, opts peer.Options) *peer.Transport {
	t.Helper()
	if opts.Listener == nil {
		var err error
		if opts.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
	}
	opts.Resolve = n.Addr
	if opts.Key == nil {
		opts.Key = Key
	}
	transport, err := peer.New(opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = transport.Close() })
	n.SetAddr(opts.Self, opts.Listener.Addr().String())
	return transport
}

var lastHost atomic.Uint32

// ReserveAddr returns an address that a test can listen on again and again. It is
// on a loopback host of its own, so nothing takes the port while it is free.
func ReserveAddr(t testing.TB) string {
	t.Helper()
	pid := os.Getpid()
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+pid%250, pid/250%250, 1+lastHost.Add(1)%250))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

// Addr returns where a node is dialled.
func (n *Network) Addr(id peer.ID) string {
	addr, _ := n.addrs.Load(id)
	text, _ := addr.(string)
	return text
}

// SetAddr changes where a node is dialled.
func (n *Network) SetAddr(id peer.ID, addr string) { n.addrs.Store(id, addr) }
