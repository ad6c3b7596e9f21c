// Package egress carries a stack's outbound TCP connections and DNS queries. It checks
// each destination, and lets no connection, byte or end of stream leave before the
// stack's gate has confirmed that this node still owns the stack.
package egress

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewell/internal/duplex"
)

const (
	// MaxConnections bounds a stack's outbound connections. More are reset.
	MaxConnections = 512
	// maxDiverted bounds those to the stack's own servers that the node relays, since they came before the server was up.
	maxDiverted = 4096

	dialTimeout = 15 * time.Second
	// A piece waits for one round of the gate, so its size bounds the upload rate.
	pieceBytes = 256 << 10
)

// Options configures a Gateway.
type Options struct {
	Policy Policy
	// Gate must return nil before anything leaves. It is asked after the output was read.
	Gate func(context.Context) error
	// Admit, if set, may refuse a connection by its maker, and may then read from it. It is not asked about those to the resolver.
	Admit func(inner *net.TCPConn) error
	// NameServers answer the stack's DNS queries. If empty, /etc/resolv.conf names them.
	NameServers []netip.AddrPort
	// Dial connects to the outside. If nil, it does so from the node's own network.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Diverted gets the connections to the stack's own loopback that arrive at the exit.
	// The connection is closed when it returns, or reset if it fails.
	Diverted func(*net.TCPConn) error
	// Unread, if set, returns how many bytes wait in each of the app's sockets, by its local and remote address.
	Unread func() map[[2]netip.AddrPort]int
	// Logf tells the app's owner why a connection failed.
	Logf func(format string, args ...any)
}

// Gateway serves one stack.
type Gateway struct {
	opts       Options
	exit       *net.TCPListener
	resolver   *net.UDPConn
	ctx        context.Context
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	queries    chan struct{} // has a token for each that is open
	queriesOut chan struct{} // and for each that a name server has

	doubtSince atomic.Pointer[time.Time] // see bearsDoubt
	servers    *lru.Cache[netip.AddrPort, *server]

	mu       sync.Mutex
	streams  map[*stream]struct{} // outbound
	diverted map[*stream]struct{}
}

// Serve carries the connections that exit accepts to their local address, and answers
// the queries at resolver. Connections to the resolver's address are DNS too.
func Serve(exit *net.TCPListener, resolver *net.UDPConn, opts Options) *Gateway {
	if opts.Dial == nil {
		opts.Dial = new(net.Dialer).DialContext
	}
	if opts.Admit == nil {
		opts.Admit = func(*net.TCPConn) error { return nil }
	}
	g := &Gateway{
		opts: opts, exit: exit, resolver: resolver, queries: make(chan struct{}, maxQueries), queriesOut: make(chan struct{}, maxQueriesOut),
		streams: map[*stream]struct{}{}, diverted: map[*stream]struct{}{},
	}
	g.servers, _ = lru.New[netip.AddrPort, *server](MaxConnections) // it fails only for a bad size
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.workers.Go(g.accept)
	g.workers.Go(g.answerQueries)
	return g
}

// Close resets every connection, and closes the two sockets.
func (g *Gateway) Close() {
	g.cancel()
	_ = g.exit.Close()
	_ = g.resolver.Close()
	g.workers.Wait()
}

func (g *Gateway) accept() {
	for {
		inner, err := g.exit.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors, for now
			continue
		}
		ctx, abort := context.WithCancel(g.ctx)
		now, to := time.Now(), inner.LocalAddr().(*net.TCPAddr).AddrPort()
		s := &stream{to: to, server: g.call(to, now), inner: inner, abort: abort, began: now, talk: talk{moved: now}}
		if limit, added := g.add(s); !added {
			abort()
			g.opts.Logf("outbound connection to %s refused: the app has %d open already", s.to, limit)
			reset(inner)
			continue
		}
		g.workers.Go(func() {
			defer g.remove(s)
			if g.isDiverted(s) {
				if g.opts.Diverted(inner) != nil {
					reset(inner)
				}
				_ = inner.Close()
				return
			}
			if err := g.carry(ctx, s); err != nil && ctx.Err() == nil {
				g.opts.Logf("outbound connection to %s failed: %v", s.to, err)
			}
		})
	}
}

func (g *Gateway) isDiverted(s *stream) bool {
	return s.to.Addr().IsLoopback() && !g.isResolver(s.to) && g.opts.Diverted != nil
}

func (g *Gateway) add(s *stream) (limit int, added bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isDiverted(s) {
		if added = len(g.diverted) < maxDiverted; added {
			g.diverted[s] = struct{}{}
		}
		return maxDiverted, added
	}
	if added = len(g.streams) < MaxConnections || g.makeRoom(); added {
		g.streams[s] = struct{}{}
	}
	return MaxConnections, added
}

// makeRoom resets the stalest connection that the app has ended. Its server may never end it, and
// nothing tells whether the app still listens. The caller holds mu.
func (g *Gateway) makeRoom() bool {
	var stalest *stream
	var oldest time.Time
	for s := range g.streams {
		if since, ended := s.abandonedSince(); ended && (stalest == nil || since.Before(oldest)) {
			stalest, oldest = s, since
		}
	}
	if stalest != nil {
		stalest.abort()
		delete(g.streams, stalest)
	}
	return stalest != nil
}

func (g *Gateway) remove(s *stream) {
	s.abort()
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.streams, s)
	delete(g.diverted, s)
}

// carry returns an error only if the connection could not be made. After a later failure
// on one side, the other gets what had come, and then a reset.
func (g *Gateway) carry(ctx context.Context, s *stream) error {
	inner := s.inner
	s.noteDial(nil)
	outer, err := g.connect(ctx, inner, s.to)
	if s.server.noteDial(err); err != nil {
		reset(inner)
		return err
	}
	s.noteDial(outer)
	defer context.AfterFunc(ctx, func() { reset(inner); reset(outer) })()
	app := watched{inner, func(count int) error { s.noteOutput(count); return g.opts.Gate(ctx) }}
	server := watched{outer, func(count int) error {
		if s.noteInput(count) {
			s.server.noteAnswer(time.Now())
		}
		return nil
	}}
	// An abort resets even a side that has been told of a clean end, which the splice would only close.
	duplex.Splicer{PieceBytes: pieceBytes, Patient: true}.
		Splice(context.WithoutCancel(ctx), duplex.Stream{Conn: inner, Reader: app}, duplex.Stream{Conn: outer, Reader: server})
	return nil
}

func (g *Gateway) isResolver(to netip.AddrPort) bool {
	return to.String() == g.resolver.LocalAddr().String()
}

func (g *Gateway) connect(ctx context.Context, inner *net.TCPConn, to netip.AddrPort) (net.Conn, error) {
	destinations := []netip.AddrPort{to}
	if g.isResolver(to) {
		destinations = g.nameServers()
	} else if err := g.opts.Admit(inner); err != nil {
		return nil, err
	} else if err := g.opts.Policy.check(to, net.InterfaceAddrs); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if err := g.opts.Gate(ctx); err != nil {
		return nil, err
	}
	var failures []error
	for _, destination := range destinations {
		conn, err := g.opts.Dial(ctx, "tcp", destination.String())
		if err == nil {
			return conn, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

// watched is a reader that calls before between reading each piece, or the end, and returning it.
type watched struct {
	from   io.Reader
	before func(count int) error
}

func (w watched) Read(p []byte) (int, error) {
	n, err := w.from.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if w.before(n) != nil {
		return 0, net.ErrClosed // its own error might pass for a clean end
	}
	return n, err
}

// reset closes a connection so that its other end sees a failure, not a clean end.
func reset(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0)
	_ = conn.Close()
}
