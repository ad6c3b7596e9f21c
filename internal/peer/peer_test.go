package peer_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

const patience = 20 * time.Second

func serveEcho(t *peer.Transport) {
	peer.Handle(t, "echo", func(_ context.Context, _ peer.ID, b []byte) ([]byte, error) { return b, nil })
}

func TestMessagesArriveInOrderPastAFullSocket(t *testing.T) {
	nodes := peertest.New(t, 2)
	const count = 300
	got := make(chan []byte)
	nodes[1].OnMessage("c", func(from peer.ID, payload []byte) {
		assert.Equal(t, peer.ID(1), from)
		got <- payload
	})
	require.NoError(t, nodes[0].Ping(t.Context(), 2))
	filler := make([]byte, count*500)
	_, _ = rand.Read(filler)
	message := func(i int) []byte { return binary.BigEndian.AppendUint32(bytes.Clone(filler[:i*500]), uint32(i)) }
	for i := range count {
		nodes[0].Send(2, "c", message(i))
	}
	for i := range count {
		require.True(t, bytes.Equal(message(i), <-got), "message %d", i)
	}
}

func TestBulkKeepsItsOrderButIsOvertaken(t *testing.T) {
	nodes := peertest.New(t, 2)
	got := make(chan []byte)
	nodes[1].OnMessage("c", func(_ peer.ID, payload []byte) { got <- payload })
	var bulk [][]byte
	for i := range 24 {
		message := make([]byte, i%3*(2<<20+1)) // some are empty
		_, _ = rand.Read(message)
		bulk = append(bulk, message)
		nodes[0].SendBulk(2, "c", "large", message)
	}
	nodes[0].SendBulk(2, "c", "small", []byte("commit"))
	nodes[0].Send(2, "c", []byte("urgent"))
	overtook := 0
	for len(bulk) > 0 {
		if message := <-got; len(message) == 6 {
			overtook++
		} else {
			require.True(t, bytes.Equal(bulk[0], message))
			bulk = bulk[1:]
		}
	}
	require.Equal(t, 2, overtook)
}

func TestCallsCarryValuesAndErrors(t *testing.T) {
	nodes := peertest.New(t, 2)
	errSentinel := errors.New("sentinel")
	for _, node := range nodes {
		peer.Handle(node, "next", func(_ context.Context, _ peer.ID, at time.Time) (time.Time, error) { return at.Add(1), nil })
		peer.Handle(node, "fail", func(ctx context.Context, _ peer.ID, _ int) (int, error) {
			return 0, fmt.Errorf("step: %w: %w", errSentinel, node.Ping(ctx, 99))
		})
	}
	for _, to := range []peer.ID{1, 2} {
		now := time.Now()
		got, err := peer.Call[time.Time](t.Context(), nodes[0], to, "next", now)
		require.NoError(t, err)
		require.True(t, got.Equal(now.Add(1)))

		_, err = peer.Call[int](t.Context(), nodes[0], to, "fail", 0)
		require.ErrorIs(t, err, errSentinel)
		require.NotErrorIs(t, err, peer.ErrUnreachable, "the called node was reached")

		_, err = peer.Call[int](t.Context(), nodes[0], to, "missing", 0)
		require.ErrorIs(t, err, peer.ErrUnreachable)
	}
}

func TestCancelReachesTheHandler(t *testing.T) {
	nodes := peertest.New(t, 2)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	peer.Handle(nodes[1], "wait", func(ctx context.Context, _ peer.ID, _ int) (int, error) {
		cancel()
		<-ctx.Done()
		close(ended)
		return 0, nil
	})
	_, err := peer.Call[int](ctx, nodes[0], 2, "wait", 0)
	require.ErrorIs(t, err, context.Canceled)
	<-ended
}

func TestStrangersAreRefused(t *testing.T) {
	network := new(peertest.Network)
	a := network.Start(t, peer.Options{Self: 1})
	network.Start(t, peer.Options{Self: 2})
	stranger := network.Start(t, peer.Options{Self: 3, Key: []byte("the key of some other cluster")})
	require.ErrorContains(t, a.Ping(t.Context(), 3), "different cluster key")
	require.ErrorIs(t, stranger.Ping(t.Context(), 1), peer.ErrUnreachable)

	network.SetAddr(4, network.Addr(2))
	require.ErrorContains(t, a.Ping(t.Context(), 4), "another node has its address")

	_, err := peer.New(peer.Options{Key: []byte("short")})
	require.ErrorContains(t, err, "at least 16")
}

func TestRestartedNodeIsReachedAtOnce(t *testing.T) {
	network := new(peertest.Network)
	a, b := network.Start(t, peer.Options{Self: 1}), network.Start(t, peer.Options{Self: 2})
	gone, stop := a.Watch(2)
	defer stop()
	require.NoError(t, a.Ping(t.Context(), 2))
	require.NoError(t, b.Close())
	<-gone
	require.ErrorIs(t, a.Ping(t.Context(), 2), peer.ErrUnreachable)

	b = network.Start(t, peer.Options{Self: 2, Starting: true})
	require.ErrorContains(t, a.Ping(t.Context(), 2), "starting")
	b.SetReady()
	require.NoError(t, a.Ping(t.Context(), 2))
}

// lossyRelay forwards to target until cut is called. From then on the connections
// made so far swallow everything, as behind a partition.
func lossyRelay(t *testing.T, target string) (addr string, cut func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var conns sync.Map
	each := func(fn func(net.Conn)) { conns.Range(func(c, _ any) bool { fn(c.(net.Conn)); return true }) }
	t.Cleanup(func() { _ = listener.Close(); each(func(c net.Conn) { _ = c.Close() }) })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			out, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			conns.Store(in, nil)
			conns.Store(out, nil)
			go func() { _, _ = io.Copy(in, out) }()
			go func() { _, _ = io.Copy(out, in) }()
		}
	}()
	return listener.Addr().String(), func() { each(func(c net.Conn) { _ = c.SetDeadline(time.Unix(1, 0)) }) }
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	network := new(peertest.Network)
	a := network.Start(t, peer.Options{Self: 1, Silence: 600 * time.Millisecond})
	network.Start(t, peer.Options{Self: 2})
	addr, cut := lossyRelay(t, network.Addr(2))
	network.SetAddr(2, addr)

	require.NoError(t, a.Ping(t.Context(), 2))
	gone, stop := a.Watch(2)
	defer stop()
	cut()
	require.ErrorContains(t, a.Ping(t.Context(), 2), "stopped answering")
	<-gone
	require.NoError(t, a.Ping(t.Context(), 2))
}

// After a partition one end's dial can get through while the other's still waits to be retransmitted.
func TestAPingFollowsANodeThatConnectsAnew(t *testing.T) {
	network, dialling := new(peertest.Network), make(chan struct{}, 1)
	a := network.Start(t, peer.Options{Self: 1, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		dialling <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	b := network.Start(t, peer.Options{Self: 2})
	pinged := make(chan error)
	go func() { pinged <- a.Ping(t.Context(), 2) }()
	<-dialling
	b.Connect(1)
	require.NoError(t, <-pinged)
}

func TestIdleConnectionsCloseWithoutFailingACall(t *testing.T) {
	network := new(peertest.Network)
	var nodes []*peer.Transport
	for id := range peer.ID(2) {
		nodes = append(nodes, network.Start(t, peer.Options{Self: id + 1, Silence: 600 * time.Millisecond, Idle: time.Millisecond}))
	}
	for i := range 24 {
		require.NoError(t, nodes[i%2].Ping(t.Context(), peer.ID(2-i%2)))
		time.Sleep(time.Duration(40+i*3) * time.Millisecond) // sweeps calls across the goodbye
	}
	require.Eventually(t, func() bool { return nodes[0].Stats().Connections+nodes[1].Stats().Connections == 0 }, patience, time.Millisecond)
	require.Greater(t, nodes[0].Stats().Handshakes, uint64(1))
}

func TestStreamsHalfClose(t *testing.T) {
	nodes := peertest.New(t, 2)
	_, err := nodes[0].Dial(t.Context(), 2, "echo")
	require.ErrorIs(t, err, peer.ErrUnreachable)

	for _, node := range nodes {
		listener := node.Listen("echo")
		out, err := nodes[0].Dial(t.Context(), node.Self(), "echo")
		require.NoError(t, err)
		in, err := listener.Accept()
		require.NoError(t, err)
		require.Equal(t, peer.Addr{Node: 1}, in.RemoteAddr())
		go func() { _, _ = io.Copy(in, in); _ = in.Close() }()

		_, err = out.Write([]byte("hello"))
		require.NoError(t, err)
		require.NoError(t, out.(interface{ CloseWrite() error }).CloseWrite())
		got, err := io.ReadAll(out)
		require.NoError(t, err)
		require.Equal(t, "hello", string(got))
	}
}

func TestStreamReadsAllThatHasArrivedAndWaitsForNoMore(t *testing.T) {
	nodes := peertest.New(t, 2)
	listener := nodes[1].Listen("bulk")
	out, err := nodes[0].Dial(t.Context(), 2, "bulk")
	require.NoError(t, err)
	in, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, in.SetReadDeadline(time.Now().Add(time.Minute)))

	const record = 16 << 10
	sent, buffer, largest := make([]byte, 8<<20), make([]byte, 1<<20), 0
	_, _ = rand.Read(sent)
	for _, size := range []int{record, 2 * record, 2*record + 1, 1, len(sent)} {
		go func() { _, _ = out.Write(sent[:size]) }()
		var got []byte
		for len(got) < size {
			n, err := in.Read(buffer)
			require.NoError(t, err)
			got, largest = append(got, buffer[:n]...), max(largest, n)
		}
		require.True(t, bytes.Equal(sent[:size], got), size)
	}
	require.Greater(t, largest, record)

	_, err = out.Write(sent[:record])
	require.NoError(t, err)
	require.NoError(t, out.(interface{ NetConn() net.Conn }).NetConn().Close())
	n, err := in.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, record, n)
	_, err = in.Read(buffer)
	require.ErrorIs(t, err, io.EOF)
}

func BenchmarkMessageRoundTrip(b *testing.B) {
	nodes := peertest.New(b, 2)
	back := make(chan struct{}, 1)
	nodes[1].OnMessage("c", func(from peer.ID, payload []byte) { nodes[1].Send(from, "c", payload) })
	nodes[0].OnMessage("c", func(peer.ID, []byte) { back <- struct{}{} })
	for b.Loop() {
		nodes[0].Send(2, "c", make([]byte, 100))
		<-back
	}
}

func BenchmarkCall(b *testing.B) {
	nodes := peertest.New(b, 2)
	serveEcho(nodes[1])
	for b.Loop() {
		_, err := peer.Call[[]byte](b.Context(), nodes[0], 2, "echo", make([]byte, 100))
		require.NoError(b, err)
	}
}
