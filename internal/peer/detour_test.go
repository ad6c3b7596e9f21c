package peer_test

import (
	"context"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

// cutTrio returns nodes 1, 2 and 3. The first two cannot dial each other until heal is called.
func cutTrio(t *testing.T) (a, b, via *peer.Transport, heal func()) {
	network, healed := new(peertest.Network), make(chan struct{})
	start := func(self, beyond peer.ID) *peer.Transport {
		return network.Start(t, peer.Options{Self: self, Dial: func(ctx context.Context, kind, addr string) (net.Conn, error) {
			if addr == network.Addr(beyond) {
				select {
				case <-healed:
				case <-ctx.Done():
				}
			}
			return new(net.Dialer).DialContext(ctx, kind, addr)
		}})
	}
	return start(1, 2), start(2, 1), start(3, 0), func() { close(healed) }
}

// serveCallerID answers each stream, once its input has ended, with that input and the caller's ID.
func serveCallerID(transport *peer.Transport) {
	listener := transport.Listen("who")
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				input, _ := io.ReadAll(conn)
				_, _ = io.WriteString(conn, string(input)+conn.RemoteAddr().String())
			}()
		}
	}()
}

func requireStream(t *testing.T, from, to *peer.Transport) {
	t.Helper()
	conn, err := from.Dial(t.Context(), to.Self(), "who")
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "from ")
	require.NoError(t, err)
	require.NoError(t, conn.(interface{ CloseWrite() error }).CloseWrite())
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, "from "+from.Self().String(), string(answer))
}

func TestStreamsGoAroundACutLinkUntilItHeals(t *testing.T) {
	t.Parallel()
	a, b, via, heal := cutTrio(t)
	serveCallerID(a)
	serveCallerID(b)
	a.Detour(b.Self(), via.Self())
	requireStream(t, a, b)
	requireStream(t, b, a) // which has learnt the way back
	_, err := a.Dial(t.Context(), b.Self(), "no such service")
	require.ErrorIs(t, err, peer.ErrUnreachable)

	heal()
	require.Eventually(t, func() bool {
		return a.FirstHop(b.Self()) == b.Self() && b.FirstHop(a.Self()) == a.Self() && via.Stats().Streams == 0
	}, time.Minute, time.Millisecond)
	require.NoError(t, via.Close())
	requireStream(t, a, b)
}

func streamOnADetour(t *testing.T) (a, b, via *peer.Transport, conn net.Conn) {
	a, b, via, _ = cutTrio(t)
	serveCallerID(b)
	a.Detour(b.Self(), via.Self())
	conn, err := a.Dial(t.Context(), b.Self(), "who")
	require.NoError(t, err)
	return a, b, via, conn
}

func TestARelayKnowsWhenItsStreamsHaveEnded(t *testing.T) {
	t.Parallel()
	_, _, via, conn := streamOnADetour(t)
	waitsFor := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		via.AwaitRelays(ctx)
		return ctx.Err()
	}
	require.Error(t, waitsFor(100*time.Millisecond))
	require.NoError(t, conn.Close())
	require.NoError(t, waitsFor(time.Minute))
}

func TestASessionOnADetourEndsWithItsCallerThoughItsInputIsUnread(t *testing.T) {
	t.Parallel()
	a, b, via, _ := cutTrio(t)
	via.ListenForSessions("run")
	listener := b.ListenForSessions("run")
	a.Detour(b.Self(), via.Self())
	go func() {
		if caller, err := a.Dial(t.Context(), b.Self(), "run"); err == nil {
			for err == nil { // until all is full
				_ = caller.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
				_, err = caller.Write(make([]byte, 64<<10))
			}
			_ = caller.Close()
		}
	}()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	require.Eventually(t, func() bool {
		_, err := io.WriteString(server, "ping")
		return err != nil
	}, time.Minute, 20*time.Millisecond)
}

func TestADetourEndsWithEitherNodeOnIt(t *testing.T) {
	t.Parallel()
	a, b, via, conn := streamOnADetour(t)
	defer conn.Close()
	require.NoError(t, b.Close())
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := io.ReadAll(conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, via.Close())
	require.Eventually(t, func() bool { return a.FirstHop(b.Self()) == b.Self() }, 20*time.Second, time.Millisecond)
}

func TestACallGoesAroundACutLinkAndRunsOnce(t *testing.T) {
	t.Parallel()
	a, b, via, _ := cutTrio(t)
	var runs atomic.Int32
	peer.Handle(b, "who", func(_ context.Context, from peer.ID, fails bool) (peer.ID, error) {
		if runs.Add(1); fails {
			return 0, os.ErrNotExist
		}
		return from, nil
	})
	a.Detour(b.Self(), via.Self())
	from, err := peer.Call[peer.ID](t.Context(), a, b.Self(), "who", false)
	require.NoError(t, err)
	require.Equal(t, a.Self(), from)
	_, err = peer.Call[peer.ID](t.Context(), a, b.Self(), "who", true)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NotErrorIs(t, err, peer.ErrUnreachable)
	require.EqualValues(t, 2, runs.Load())

	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.Error(t, a.Ping(brief, b.Self()), "a ping tells of the link itself")
	require.NoError(t, b.Close())
	_, err = peer.Call[peer.ID](t.Context(), a, b.Self(), "who", false)
	require.ErrorIs(t, err, peer.ErrUnreachable)
}
