package upstream_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/upstream"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/wait"
)

// lossy is a connection that loses all that is written while losing is set.
type lossy struct {
	net.Conn
	losing *atomic.Bool
}

func (l lossy) Write(p []byte) (int, error) {
	if l.losing.Load() {
		return len(p), nil
	}
	return l.Conn.Write(p)
}

func TestStreamsThatFlowOutlastASilentSharedConnectionButNotASilentNode(t *testing.T) {
	t.Parallel()
	var dials atomic.Int32
	var congested, paused atomic.Bool
	network := new(peertest.Network)
	entry := network.Start(t, peer.Options{Self: 1, Dial: func(ctx context.Context, kind, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, kind, addr)
		switch dials.Add(1) {
		case 1:
			return lossy{conn, &congested}, err
		case 2: // the stream
			return conn, err
		}
		return lossy{conn, &paused}, err
	}})
	listener := network.Start(t, peer.Options{Self: 2}).Listen("ticks")
	go func() {
		stream, err := listener.Accept()
		for err == nil && !paused.Load() && wait.For(t.Context(), 10*time.Millisecond) {
			_, err = stream.Write([]byte("tick"))
		}
	}()
	require.NoError(t, entry.Ping(t.Context(), 2))
	gone, unwatch := entry.Watch(2)
	defer unwatch()
	home, stop := upstream.NewPeers(entry, "ticks").Watch(2)
	defer stop()
	stream, err := entry.Dial(t.Context(), 2, "ticks")
	require.NoError(t, err)
	go func() { _, _ = io.Copy(io.Discard, stream) }()

	congested.Store(true)
	<-gone
	require.NoError(t, entry.Ping(t.Context(), 2))
	require.NoError(t, home.Alive.Err())

	paused.Store(true)
	require.Eventually(t, func() bool { return home.Alive.Err() != nil }, time.Minute, 10*time.Millisecond)
}

func TestARequestGetsAheadOfACrowdThatWaitsForConnections(t *testing.T) {
	t.Parallel()
	var dials atomic.Int32
	pool := upstream.NewPool(func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) <= upstream.MaxDials {
			<-ctx.Done()
		}
		conn, _ := net.Pipe()
		return conn, ctx.Err()
	})
	for range 4 * upstream.MaxDials {
		go func() { _, _ = pool.Get(t.Context()) }()
	}
	require.Eventually(t, func() bool { return dials.Load() == upstream.MaxDials }, time.Minute, time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := pool.GetAhead(ctx)
	require.NoError(t, err)
}
