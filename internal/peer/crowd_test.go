package peer

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mute sends a handshake's first message and no other.
type mute struct {
	net.Conn
	ctx   context.Context
	spoke bool
}

func (m *mute) Write(p []byte) (int, error) {
	if m.spoke {
		<-m.ctx.Done()
		return 0, m.ctx.Err()
	}
	m.spoke = true
	return m.Conn.Write(p)
}

func TestSeedsAndMembersPassACrowdOfNewcomers(t *testing.T) {
	t.Run("starting", func(t *testing.T) { passACrowd(t, true, maxEarlyStrangers) })
	t.Run("ready", func(t *testing.T) { passACrowd(t, false, maxStrangers) })
}

func passACrowd(t *testing.T, starting bool, strangers int32) {
	open := func(opts Options) *Transport {
		var err error
		opts.Self, opts.Key = NewID(), []byte("a key that is long enough")
		opts.Listener, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		transport, err := New(opts)
		require.NoError(t, err)
		t.Cleanup(func() { _ = transport.Close() })
		return transport
	}
	seed := open(Options{Starting: starting})
	addr := seed.opts.Listener.Addr().String()
	greet := func(ctx context.Context, from *Transport) error {
		_, err := CallAddr[bool](ctx, from, addr, pingCall, struct{}{})
		return err
	}
	ctx, disperse := context.WithCancel(t.Context())
	defer disperse()
	crowd := open(Options{Dial: func(_ context.Context, network, addr string) (net.Conn, error) {
		conn, err := net.Dial(network, addr)
		return &mute{Conn: conn, ctx: ctx}, err
	}})
	for range strangers {
		go func() { _, _ = crowd.connect(ctx, addr, hello{}, nil) }()
	}
	require.Eventually(t, func() bool { return seed.strangers.Load() == strangers }, time.Minute, time.Millisecond)

	newcomer := open(Options{})
	require.ErrorIs(t, greet(t.Context(), newcomer), ErrCrowded)
	require.NoError(t, greet(t.Context(), open(Options{Seed: true})))
	_, err := Call[bool](t.Context(), open(Options{Resolve: func(ID) string { return addr }}), seed.Self(), pingCall, struct{}{})
	require.NoError(t, err)
	disperse()
	require.Eventually(t, func() bool { return greet(t.Context(), newcomer) == nil }, time.Minute, time.Millisecond)
}
