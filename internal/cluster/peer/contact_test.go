package peer_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/cluster/peer/peertest"
	"tidewell/internal/wait"
)

var ringNodes = flag.Int("nodes", 400, "size of BenchmarkFirstContact's fleet")

// ring is a fleet whose network holds up the first packet between any two nodes.
type ring struct {
	nodes      []*peer.Transport // in the order of their IDs
	firstDelay atomic.Int64      // a time.Duration
	paths      sync.Map          // [2]string, the addresses in order -> time.Time from which packets pass
}

// newRing returns once the kept connections are open, if there are to be any.
func newRing(t testing.TB, size int, keeps bool) *ring {
	r, network, ids := new(ring), new(peertest.Network), make([]peer.ID, size)
	for i := range ids {
		ids[i] = peer.NewID()
	}
	slices.Sort(ids)
	kept := make([][]peer.ID, size)
	for i, self := range ids {
		opts := peer.Options{Self: self, Dial: func(ctx context.Context, kind, addr string) (net.Conn, error) {
			own := network.Addr(self)
			opens, _ := r.paths.LoadOrStore([2]string{min(own, addr), max(own, addr)}, time.Now().Add(time.Duration(r.firstDelay.Load())))
			wait.For(ctx, time.Until(opens.(time.Time)))
			return new(net.Dialer).DialContext(ctx, kind, addr)
		}}
		if keeps {
			for _, place := range peer.KeptPlaces(i, size) {
				kept[i] = append(kept[i], ids[place])
			}
			opts.Kept = func() []peer.ID { return kept[i] }
		}
		node := network.Start(t, opts)
		peer.Handle(node, "work", func(ctx context.Context, _ peer.ID, takes time.Duration) (peer.ID, error) {
			if takes < 0 {
				return 0, io.ErrNoProgress
			}
			wait.For(ctx, takes)
			return self, nil
		})
		serveCallerID(node)
		r.nodes = append(r.nodes, node)
	}
	for i, node := range r.nodes {
		for _, id := range kept[i] {
			require.NoError(t, node.Ping(t.Context(), id))
		}
	}
	return r
}

// request does what an entry does for an app that it has not seen.
func (r *ring) request(t testing.TB, entry, directory, home *peer.Transport, wake time.Duration) {
	_, err := peer.Reach[peer.ID](t.Context(), entry, directory.Self(), "work", time.Duration(0))
	require.NoError(t, err)
	entry.Connect(home.Self())
	answerer, err := peer.Reach[peer.ID](t.Context(), entry, home.Self(), "work", wake)
	require.NoError(t, err)
	require.Equal(t, home.Self(), answerer)
	entry.Approach(t.Context(), home.Self())
	requireStream(t, entry, home)
}

func TestRequestsNeedNoFirstContact(t *testing.T) {
	t.Parallel()
	r := newRing(t, 64, true)
	r.firstDelay.Store(int64(time.Hour))
	for i, entry := range r.nodes[:20] {
		r.request(t, entry, r.nodes[i+21], r.nodes[(i+41)%len(r.nodes)], 0)
	}
	_, err := peer.Reach[peer.ID](t.Context(), r.nodes[0], r.nodes[25].Self(), "work", time.Duration(-1))
	require.ErrorIs(t, err, io.ErrNoProgress)
	require.NotErrorIs(t, err, peer.ErrUnreachable)
}

func TestARelayThatFailsOnlyCostsADial(t *testing.T) {
	t.Parallel()
	for name, serve := range map[string]func(context.Context, peer.ID, any) (any, error){
		"it refuses": func(context.Context, peer.ID, any) (any, error) { return nil, io.EOF },
		"it hangs":   func(ctx context.Context, _ peer.ID, _ any) (any, error) { <-ctx.Done(); return nil, ctx.Err() },
	} {
		r := newRing(t, 32, true)
		for _, node := range r.nodes {
			peer.Handle(node, "peer.forward", serve)
		}
		require.NoError(t, r.nodes[0].PingAnyWay(t.Context(), r.nodes[12].Self()), name)
		require.NoError(t, r.nodes[13].Close())
		require.ErrorIs(t, r.nodes[0].PingAnyWay(t.Context(), r.nodes[13].Self()), peer.ErrUnreachable, name)
	}
}

func TestKeptConnectionsOutlastTheIdleTime(t *testing.T) {
	t.Parallel()
	const idle = time.Second
	network := new(peertest.Network)
	other := network.Start(t, peer.Options{Self: 2, Idle: 5 * idle})
	network.Start(t, peer.Options{Self: 1, Idle: idle, Kept: func() []peer.ID { return []peer.ID{2} }})
	require.Eventually(t, func() bool { return other.Stats().Connections == 1 }, time.Minute, time.Millisecond)
	time.Sleep(3 * idle)
	require.Equal(t, 1, other.Stats().Connections)
	require.EqualValues(t, 1, other.Stats().Handshakes)
}

func TestKeptPlacesAreFewAndMutual(t *testing.T) {
	require.Len(t, peer.KeptPlaces(0, 3000), 42)
	require.Len(t, peer.KeptPlaces(0, 17), 16, "a small cluster relays nothing")
	for _, nodes := range []int{1, 2, 3, 32, 3000} {
		for _, place := range peer.KeptPlaces(0, nodes) {
			require.Contains(t, peer.KeptPlaces(place, nodes), 0)
		}
	}
}

// BenchmarkFirstContact times requests between nodes drawn at random, less the wake. The CPU time is that of all the nodes.
func BenchmarkFirstContact(b *testing.B) {
	for _, keeps := range []bool{false, true} {
		b.Run(fmt.Sprint("kept=", keeps), func(b *testing.B) {
			r := newRing(b, *ringNodes, keeps)
			for _, delay := range []time.Duration{0, 20 * time.Millisecond, time.Second} {
				for _, wake := range []time.Duration{0, 100 * time.Millisecond} {
					b.Run(fmt.Sprintf("first-packet=%v/wake=%v", delay, wake), func(b *testing.B) { r.measure(b, delay, wake) })
				}
			}
		})
	}
}

func (r *ring) measure(b *testing.B, delay, wake time.Duration) {
	r.firstDelay.Store(int64(delay))
	costs := func() (cpu time.Duration, handshakes, calls uint64) {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		for _, node := range r.nodes {
			handshakes, calls = handshakes+node.Stats().Handshakes, calls+node.Stats().CallsSent
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), handshakes / 2, calls
	}
	anyNode := func() *peer.Transport { return r.nodes[rand.IntN(len(r.nodes))] }
	cpuBefore, handshakesBefore, callsBefore := costs()
	var waits []time.Duration
	for b.Loop() {
		began := time.Now()
		r.request(b, anyNode(), anyNode(), anyNode(), wake)
		waits = append(waits, time.Since(began)-wake)
	}
	cpu, handshakes, calls := costs()
	slices.Sort(waits)
	b.ReportMetric(waits[b.N/2].Seconds()*1000, "median-ms")
	b.ReportMetric((cpu-cpuBefore).Seconds()*1000/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64(handshakes-handshakesBefore)/float64(b.N), "handshakes/op")
	b.ReportMetric(float64(calls-callsBefore)/float64(b.N), "calls/op")
}
