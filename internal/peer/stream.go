package peer

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"tidewell/internal/duplex"
	"tidewell/internal/wait"
)

// Addr is the RemoteAddr of a stream: the node at its other end.
type Addr struct{ Node ID }

// Network implements net.Addr.
func (Addr) Network() string  { return "peer" }
func (a Addr) String() string { return a.Node.String() }

// Dial opens a stream to a service of a node, which may be this one. The context
// bounds the dial only. The stream has CloseWrite. It ends by itself only if
// the node's machine is lost: for a silent node set deadlines, or use WhileAnswering.
func (t *Transport) Dial(ctx context.Context, to ID, service string) (net.Conn, error) {
	addr := ""
	if to == t.opts.Self {
		addr = t.opts.Listener.Addr().String()
	}
	var tc *tls.Conn
	var err error
	if hop := t.FirstHop(to); hop != to {
		tc, err = t.dialHop(ctx, hop, waybill{t.opts.Self, to, service})
	} else {
		tc, err = t.connect(ctx, addr, hello{to: to, service: service}, nil)
	}
	if err != nil {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return nil, unreachable(to, err)
	}
	return t.newStream(tc, to), nil
}

// WhileAnswering returns ctx, cut short if the other end of a stream to the node dies or falls silent.
func (t *Transport) WhileAnswering(ctx context.Context, node ID) (_ context.Context, stop func()) {
	gone, unwatch := t.Watch(t.FirstHop(node))
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		_ = wait.On(ctx, gone)
		cancel()
	}()
	return ctx, func() { cancel(); unwatch() }
}

// Listen offers a service to other nodes' Dial, until the listener is closed.
func (t *Transport) Listen(service string) net.Listener { return t.listen(service, duplex.Splice) }

// ListenForSessions is Listen for a service whose work must end with its caller, also where this node only passes the stream on.
func (t *Transport) ListenForSessions(service string) net.Listener {
	return t.listen(service, duplex.SpliceSession)
}

type spliceFunc func(ctx context.Context, caller, server duplex.Stream)

// spliceFor returns how this node passes on a stream to another's service.
func (t *Transport) spliceFor(service string) spliceFunc {
	if found, ok := t.services.Load(service); ok {
		return found.(*listener).splice
	}
	return duplex.Splice
}

func (t *Transport) listen(service string, splice spliceFunc) net.Listener {
	l := &listener{t: t, service: service, splice: splice, incoming: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(t.ctx)
	t.services.Store(service, l)
	return l
}

func (t *Transport) offerStream(service string, s *stream) {
	if found, ok := t.services.Load(service); ok {
		l := found.(*listener)
		select {
		case l.incoming <- s:
			return
		case <-l.ctx.Done():
		}
	}
	_ = s.Close()
}

type listener struct {
	t        *Transport
	service  string
	splice   spliceFunc
	incoming chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case s := <-l.incoming:
		return s, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.t.services.CompareAndDelete(l.service, l)
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr { return Addr{l.t.opts.Self} }

// secureConn is the part of tls.Conn that a stream shows. Hiding the rest keeps
// net/http from taking a stream for an HTTPS connection.
type secureConn interface {
	net.Conn
	CloseWrite() error
	NetConn() net.Conn
}

type stream struct {
	secureConn
	t       *Transport
	peer    ID
	forget  sync.Once
	reading sync.Mutex // guards the socket's impatient
}

func (t *Transport) newStream(tc *tls.Conn, peer ID) *stream {
	s := &stream{secureConn: tc, t: t, peer: peer}
	duplex.ProbeWhenIdle(s)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streams[s] = struct{}{}
	if !t.watchesStreams {
		t.watchesStreams = true
		go t.endLostStreams()
	}
	if t.ctx.Err() != nil {
		_ = tc.NetConn().Close()
	}
	return s
}

// endLostStreams returns when there are no streams. TCP would take a quarter of an hour, and a WebSocket keep its app awake.
func (t *Transport) endLostStreams() {
	const look = 2 * time.Second
	for more := true; more && wait.For(t.ctx, look); {
		t.mu.Lock()
		streams := slices.Collect(maps.Keys(t.streams))
		more = len(streams) > 0
		t.watchesStreams = more
		t.mu.Unlock()
		for _, s := range streams {
			if duplex.IsLost(s) {
				duplex.ResetOnClose(s, true)
				_ = s.Close()
			}
		}
	}
}

func (s *stream) RemoteAddr() net.Addr { return Addr{s.peer} }

// recordBytes is the most that TLS returns from one read.
const recordBytes = 16 << 10

// Read goes on after a full record for as long as more have arrived, so that a caller
// which passes bulk on does not pay for a write to each record.
func (s *stream) Read(p []byte) (int, error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	n, err := s.secureConn.Read(p)
	if n < recordBytes || err != nil {
		return n, err
	}
	sock := s.NetConn().(*socket)
	sock.impatient = true
	for more := 0; err == nil && n < len(p); n += more {
		more, err = s.secureConn.Read(p[n:])
	}
	sock.impatient = false
	return n, nil // TLS repeats any error but a timeout
}

// Close skips the TLS farewell, which would block for seconds on a stuck peer.
// The other end still reads a plain EOF.
func (s *stream) Close() error {
	s.forget.Do(func() {
		s.t.mu.Lock()
		defer s.t.mu.Unlock()
		delete(s.t.streams, s)
	})
	return s.NetConn().Close()
}
