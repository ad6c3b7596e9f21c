// Package egress carries a stack's outbound TCP connections and DNS queries. It checks
// each destination, and lets no connection, byte or end of stream leave before the
// stack's gate has confirmed that this node still owns the stack.
package egress

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxConnections bounds a stack's outbound connections. More are reset.
	MaxConnections = 512

	dialTimeout = 15 * time.Second
	// A piece waits for one round of the gate, so its size bounds the upload rate.
	smallPieceBytes, largePieceBytes = 8 << 10, 256 << 10

	// A connection is at work if bytes moved lately, or the stack awaits an answer.
	streamWindow, answerWindow = 2 * time.Second, 60 * time.Second
)

// Options configures a Gateway.
type Options struct {
	Policy Policy
	// Gate must return nil before anything leaves. It is asked after the output was read.
	Gate func(context.Context) error
	// NameServers answer the stack's DNS queries. If empty, /etc/resolv.conf names them.
	NameServers []netip.AddrPort
	// Dial connects to the outside. If nil, it does so from the node's own network.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Diverted gets the connections to the stack's own loopback that arrive at the exit.
	// The connection is closed when it returns, or reset if it fails.
	Diverted func(*net.TCPConn) error
	// Logf tells the app's owner why a connection failed.
	Logf func(format string, args ...any)
}

// Gateway serves one stack.
type Gateway struct {
	opts     Options
	exit     *net.TCPListener
	resolver *net.UDPConn
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mu      sync.Mutex
	streams map[*stream]struct{}
}

// stream is one outbound connection. The times are nanoseconds since it opened.
type stream struct {
	to     netip.AddrPort
	opened time.Time
	moved  atomic.Int64 // when bytes last went either way
	asked  atomic.Int64 // when the first bytes left that have had no answer; 0 if none
}

// Serve carries the connections that exit accepts to their local address, and answers
// the queries at resolver. Connections to the resolver's address are DNS too.
func Serve(exit *net.TCPListener, resolver *net.UDPConn, opts Options) *Gateway {
	if opts.Dial == nil {
		opts.Dial = new(net.Dialer).DialContext
	}
	g := &Gateway{opts: opts, exit: exit, resolver: resolver, streams: map[*stream]struct{}{}}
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

// Busy describes a connection that is at work, or returns "". Idle ones do not count.
func (g *Gateway) Busy() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	for s := range g.streams {
		now, moved, asked := time.Since(s.opened), time.Duration(s.moved.Load()), time.Duration(s.asked.Load())
		switch {
		case now-moved < streamWindow:
			return fmt.Sprintf("a connection to %s is carrying data", s.to)
		case asked != 0 && now-asked < answerWindow:
			return fmt.Sprintf("the app awaits an answer from %s", s.to)
		}
	}
	return ""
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
		s := &stream{to: inner.LocalAddr().(*net.TCPAddr).AddrPort(), opened: time.Now()}
		if !g.add(s) {
			g.opts.Logf("outbound connection to %s refused: the app has %d open already", s.to, MaxConnections)
			reset(inner)
			continue
		}
		g.workers.Go(func() {
			defer g.remove(s)
			if s.to.Addr().IsLoopback() && !g.isResolver(s.to) && g.opts.Diverted != nil {
				if g.opts.Diverted(inner) != nil {
					reset(inner)
				}
				_ = inner.Close()
				return
			}
			if err := g.carry(s, inner); err != nil && g.ctx.Err() == nil {
				g.opts.Logf("outbound connection to %s failed: %v", s.to, err)
			}
		})
	}
}

func (g *Gateway) add(s *stream) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.streams) >= MaxConnections {
		return false
	}
	g.streams[s] = struct{}{}
	return true
}

func (g *Gateway) remove(s *stream) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.streams, s)
}

// carry returns an error only if the connection could not be made. A later failure
// on one side resets the other.
func (g *Gateway) carry(s *stream, inner *net.TCPConn) error {
	outer, err := g.connect(s.to)
	if err != nil {
		reset(inner)
		return err
	}
	abort := func() { reset(inner); reset(outer) }
	defer context.AfterFunc(g.ctx, abort)()
	var directions sync.WaitGroup
	directions.Go(func() {
		if relay(inner, outer, s.noteAnswer) != nil {
			abort()
		}
	})
	if relay(outer, inner, func() error { s.noteQuestion(); return g.opts.Gate(g.ctx) }) != nil {
		abort()
	}
	directions.Wait()
	_, _ = inner.Close(), outer.Close()
	return nil
}

func (s *stream) noteQuestion() {
	now := int64(time.Since(s.opened))
	s.moved.Store(now)
	s.asked.CompareAndSwap(0, now) // so keepalives that get no answer stop counting
}

func (s *stream) noteAnswer() error {
	s.moved.Store(int64(time.Since(s.opened)))
	s.asked.Store(0)
	return nil
}

func (g *Gateway) isResolver(to netip.AddrPort) bool {
	return to.String() == g.resolver.LocalAddr().String()
}

func (g *Gateway) connect(to netip.AddrPort) (net.Conn, error) {
	destinations := []netip.AddrPort{to}
	if g.isResolver(to) {
		destinations = g.nameServers()
	} else if err := g.opts.Policy.check(to, net.InterfaceAddrs); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(g.ctx, dialTimeout)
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

// relay copies until the end of the stream, and passes that on. It calls before
// between reading each piece, or the end, and passing it on.
func relay(to, from net.Conn, before func() error) error {
	piece := make([]byte, smallPieceBytes)
	for {
		n, err := from.Read(piece)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if err := before(); err != nil {
			return err
		}
		if n == 0 {
			return to.(*net.TCPConn).CloseWrite()
		}
		if _, err := to.Write(piece[:n]); err != nil {
			return err
		}
		if n == smallPieceBytes && len(piece) == smallPieceBytes {
			piece = make([]byte, largePieceBytes)
		}
	}
}

// reset closes a connection so that its other end sees a failure, not a clean end.
func reset(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0)
	_ = conn.Close()
}
