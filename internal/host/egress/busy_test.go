package egress

import (
	"context"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bench is a gateway on loopback. Whatever the app calls, the test gets the server's end.
type bench struct {
	*Gateway
	t      *testing.T
	server net.Listener
}

func newBench(t *testing.T, gate func(context.Context) error, changes ...func(*Options)) bench {
	t.Parallel()
	local := net.IPv4(127, 0, 0, 1)
	exit, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: local})
	require.NoError(t, err)
	resolver, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2)})
	require.NoError(t, err)
	server, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: local})
	require.NoError(t, err)
	require.NoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
	opts := Options{
		Policy: Policy{Allowed: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}, Gate: gate, Logf: t.Logf,
		Dial: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", server.Addr().String())
		},
	}
	for _, change := range changes {
		change(&opts)
	}
	g := Serve(exit, resolver, opts)
	t.Cleanup(func() { g.Close(); _ = server.Close() })
	return bench{g, t, server}
}

func openGate(context.Context) error { return nil }

func (b bench) keep(conn net.Conn, err error) net.Conn {
	require.NoError(b.t, err)
	b.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(b.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func (b bench) call() net.Conn { return b.keep(net.Dial("tcp", b.exit.Addr().String())) }

func (b bench) connect() (app, server net.Conn) { return b.call(), b.keep(b.server.Accept()) }

func (b bench) pass(from, to net.Conn, count int) {
	_, err := from.Write(make([]byte, count))
	require.NoError(b.t, err)
	_, err = io.ReadFull(to, make([]byte, count))
	require.NoError(b.t, err)
}

func (b bench) busyAfterAPause() string {
	time.Sleep(burstGap + time.Second)
	return b.Busy()
}

// spendDoubt is as if there had been no sign of work for a long time.
func (b bench) spendDoubt() {
	longAgo := time.Now().Add(-answerWindow)
	b.doubtSince.Store(&longAgo)
	for _, s := range b.servers.Values() {
		s.noteAnswer(longAgo)
	}
}

func TestAConnectionThatIsBeingMadeIsAtWork(t *testing.T) {
	b := newBench(t, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
	b.call()
	require.Contains(t, b.busyAfterAPause(), "is being made")
}

func TestBytesThatWaitInBuffersAreWork(t *testing.T) {
	for _, direction := range []string{"upload", "download"} {
		t.Run(direction, func(t *testing.T) {
			b := newBench(t, openGate)
			from, to := b.connect()
			if direction == "download" {
				from, to = to, from
			}
			const size = 32 << 20
			go func() { _, _ = from.Write(make([]byte, size)) }()
			require.Contains(t, b.busyAfterAPause(), "carrying data")
			_, err := io.CopyN(io.Discard, to, size)
			require.NoError(t, err)
			want := map[string]string{"upload": "the app awaits an answer from " + b.exit.Addr().String()}[direction]
			require.Eventually(t, func() bool { return b.Busy() == want }, 30*time.Second, 50*time.Millisecond)
		})
	}
}

func TestDoubtAboutAnAnswerEndsUnlessThereIsWork(t *testing.T) {
	b := newBench(t, openGate)
	app, server := b.connect()
	b.pass(app, server, 300)
	b.pass(server, app, 30)
	require.Contains(t, b.busyAfterAPause(), "may await")

	b.spendDoubt()
	require.Empty(t, b.Busy())
	b.NoteWork()
	require.Contains(t, b.Busy(), "may await")
}

func TestSureWorkUsesUpNoDoubt(t *testing.T) {
	b := newBench(t, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
	b.call()
	require.Eventually(t, func() bool { return b.Busy() != "" }, time.Minute, 10*time.Millisecond)
	require.Nil(t, b.doubtSince.Load())
}

func TestOnlyTheFirstQuestionToAServerUsesUpNoDoubt(t *testing.T) {
	b := newBench(t, openGate)
	for _, isFirst := range []bool{true, false} {
		b.connect()
		require.Eventually(t, func() bool {
			b.mu.Lock()
			for s := range b.streams {
				s.mu.Lock()
				s.talk = talk{spoke: message{time.Now(), 300}}
				s.mu.Unlock()
			}
			b.mu.Unlock()
			return strings.Contains(b.Busy(), "may await")
		}, 30*time.Second, 10*time.Millisecond)
		require.Equal(t, isFirst, b.doubtSince.Load() == nil)
	}
}

func TestOnlyTheFirstCallsToAServerAreNew(t *testing.T) {
	b := newBench(t, openGate)
	b.doubtSince.Store(new(time.Now().Add(-answerWindow)))
	for _, want := range []string{"the app may await an answer from " + b.exit.Addr().String(), ""} {
		app, server := b.connect()
		b.pass(app, server, 300)
		b.pass(server, app, 30)
		require.Equal(t, want, b.busyAfterAPause())
		b.spendDoubt()
	}
}

func TestALateAnswerRenewsDoubtOnlyAboutItsServer(t *testing.T) {
	b := newBench(t, openGate)
	app, server := b.connect()
	b.pass(app, server, 300)
	b.busyAfterAPause()
	b.spendDoubt()
	spent := b.doubtSince.Load()
	b.pass(server, app, 300)
	require.Same(t, spent, b.doubtSince.Load())
	b.pass(app, server, 1000)
	b.pass(server, app, 30)
	require.Contains(t, b.busyAfterAPause(), "may await")
}

func TestTriesAtAServerThatIsDownAreOnlyInDoubt(t *testing.T) {
	var failed atomic.Bool
	b := newBench(t, func(ctx context.Context) error {
		if failed.Swap(true) {
			<-ctx.Done()
		}
		return context.DeadlineExceeded
	})
	if first, err := net.Dial("tcp", b.exit.Addr().String()); err == nil { // the reset may come that soon
		_, err = b.keep(first, nil).Read(make([]byte, 1))
		require.Error(t, err)
	}
	b.call()
	require.Contains(t, b.busyAfterAPause(), "may await")
	b.spendDoubt()
	require.Empty(t, b.Busy())
}

func TestConnectionsThatTheAppHasClosedMakeRoom(t *testing.T) {
	b := newBench(t, openGate)
	first, firstServer := b.connect()
	for range MaxConnections + 10 {
		app, server := b.connect()
		require.NoError(t, app.Close())
		_, err := io.ReadAll(server) // and then it hangs
		require.NoError(t, err)
	}
	b.pass(first, firstServer, 1)
}
