package proxy_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// wiring is what a rig's connections run over.
type wiring interface {
	listen(testing.TB) net.Listener
	DialContext(ctx context.Context, kind, addr string) (net.Conn, error)
}

type loopback struct{ net.Dialer }

func (*loopback) listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// rigTest gets a function that starts its rig.
type rigTest = func(t *testing.T, start func(http.HandlerFunc) *rig)

// alsoInRealTime is set by the tag long.
var alsoInRealTime bool

// inFakeTime is for a test whose outcome turns on the proxy's deadlines, which a busy machine would miss.
func inFakeTime(t *testing.T, way string, test rigTest) {
	if alsoInRealTime {
		t.Run("real time", func(t *testing.T) { test(t, starter(t, way, new(loopback))) })
	}
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for all timers to end
		test(t, starter(t, way, new(pipes)))
	})
}

// pipes is a wiring in memory, since fake time stands still while anyone waits for a socket.
type pipes struct {
	lastPort  atomic.Int64
	listeners sync.Map // by address
}

func (p *pipes) listen(testing.TB) net.Listener {
	l := &pipeListener{addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(p.lastPort.Add(1))}, conns: make(chan net.Conn)}
	l.open, l.shut = context.WithCancel(context.Background())
	p.listeners.Store(l.addr.String(), l)
	return l
}

func (p *pipes) DialContext(_ context.Context, _, addr string) (net.Conn, error) {
	found, _ := p.listeners.Load(addr)
	l := found.(*pipeListener)
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	select {
	case l.conns <- far:
		go carry(nearInside, farInside)
		go carry(farInside, nearInside)
		return near, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

// carry stands in for a socket's buffer.
func carry(from, to net.Conn) {
	pieces := make(chan []byte, 64)
	defer close(pieces)
	go func() {
		defer to.Close()
		for piece := range pieces {
			_, _ = to.Write(piece)
		}
	}()
	buffer := make([]byte, 4096)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		pieces <- slices.Clone(buffer[:n])
	}
}

type pipeListener struct {
	addr  net.Addr
	conns chan net.Conn
	open  context.Context
	shut  context.CancelFunc
}

func (l *pipeListener) Addr() net.Addr { return l.addr }
func (l *pipeListener) Close() error   { l.shut(); return nil }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}
