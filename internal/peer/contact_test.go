package peer_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

// countingConn counts a round trip for its making, and whenever an answer follows something that it has sent.
type countingConn struct {
	net.Conn
	asked      atomic.Bool
	roundTrips *atomic.Int64
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.asked.Store(true)
	return c.Conn.Write(p)
}

func (c *countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.asked.Swap(false) {
		c.roundTrips.Add(1)
	}
	return n, err
}

// BenchmarkFirstContact calls a node that the caller has no connection to: by dialling it, or through
// relays over kept connections. The CPU time is that of all the nodes.
func BenchmarkFirstContact(b *testing.B) {
	for _, relays := range []peer.ID{0, 1, 3, 5} {
		b.Run(fmt.Sprintf("relays=%d", relays), func(b *testing.B) {
			var roundTrips atomic.Int64
			dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
				roundTrips.Add(1)
				conn, err := new(net.Dialer).DialContext(ctx, network, addr)
				return &countingConn{Conn: conn, roundTrips: &roundTrips}, err
			}
			network, last := new(peertest.Network), relays+2
			serveEcho(network.Start(b, peer.Options{Self: last}))
			var call func() ([]byte, error)
			for id := last - 1; id > 0; id-- {
				node := network.Start(b, peer.Options{Self: id, Dial: dial})
				onward := func() ([]byte, error) {
					if relays == 0 {
						return peer.CallAddr[[]byte](b.Context(), node, network.Addr(last), "echo", make([]byte, 100))
					}
					return peer.Call[[]byte](b.Context(), node, id+1, "echo", make([]byte, 100))
				}
				peer.Handle(node, "echo", func(context.Context, peer.ID, []byte) ([]byte, error) { return onward() })
				call = onward
			}
			_, err := call()
			require.NoError(b, err)
			roundTrips.Store(0)
			var before, after syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			for b.Loop() {
				_, err := call()
				require.NoError(b, err)
			}
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
			cpu := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
			b.ReportMetric(float64(cpu.Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(roundTrips.Load())/float64(b.N), "round-trips/op")
		})
	}
}
