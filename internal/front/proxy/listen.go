package proxy

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"tidewell/internal/duplex"
)

// statusStart is how every response to HTTP/1 begins.
const statusStart = "HTTP/1."

// clientConn lies between net/http and an HTTP/1 client, above any TLS, so that a response can be begun and ended ahead of it.
type clientConn struct {
	net.Conn
	isBegun atomic.Bool
	isEnded atomic.Bool // the response has had its last byte, so the ending that net/http adds is left out
}

// beginResponse sends statusStart, which is then left out of the next write.
func (c *clientConn) beginResponse() error {
	c.isBegun.Store(true)
	_, err := io.WriteString(c.Conn, statusStart)
	return err
}

// clientConnOf returns nil for a connection of HTTP/2 over TLS, or from another node.
func clientConnOf(conn net.Conn) *clientConn {
	if wrapped, ok := conn.(interface{ client() *clientConn }); ok {
		return wrapped.client()
	}
	return nil
}

func (c *clientConn) Write(p []byte) (int, error) {
	if c.isEnded.Load() {
		return len(p), nil
	}
	sent := 0
	if c.isBegun.Swap(false) {
		sent = min(len(statusStart), len(p))
	}
	n, err := c.Conn.Write(p[sent:])
	return sent + n, err
}

func (c *clientConn) CloseWrite() error   { return duplex.Stream{Conn: c.Conn}.CloseWrite() }
func (c *clientConn) NetConn() net.Conn   { return c.Conn }
func (c *clientConn) client() *clientConn { return c }

type secureClientConn struct{ *clientConn }

// ConnectionState tells net/http that the connection is encrypted.
func (c secureClientConn) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

// Listen returns what a Server should be served on. It speaks TLS unless config is nil.
func Listen(inner net.Listener, config *tls.Config) net.Listener {
	inner = duplex.Lingering(inner)
	if config == nil {
		return plainListener{inner}
	}
	l := &secureListener{Listener: inner, config: config, ready: make(chan accepted)}
	l.open, l.shut = context.WithCancel(context.Background())
	go l.accept()
	return l
}

type plainListener struct{ net.Listener }

func (l plainListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &clientConn{Conn: conn}, nil
}

// secureListener hands a connection over after its handshake, which tells whether it will carry HTTP/1.
type secureListener struct {
	net.Listener
	config *tls.Config
	ready  chan accepted
	open   context.Context
	shut   context.CancelFunc
}

// greeted is a connection under TLS. The requests that follow its handshake could not be sent while that lay in the kernel's queue.
type greeted struct {
	net.Conn
	owedUntil time.Time // the accept, plus that wait: what is left of it counts as a request's own
}

func (g greeted) NetConn() net.Conn { return g.Conn }

func owedUntil(conn net.Conn) time.Time {
	switch c := conn.(type) {
	case greeted:
		return c.owedUntil
	case interface{ NetConn() net.Conn }:
		return owedUntil(c.NetConn())
	}
	return time.Time{}
}

type accepted struct {
	conn net.Conn
	err  error
}

func (l *secureListener) accept() {
	for l.open.Err() == nil {
		if conn, err := l.Listener.Accept(); err != nil {
			l.offer(accepted{err: err}) // the server waits a moment, or closes the listener
		} else {
			go l.shakeHands(tls.Server(greeted{conn, time.Now().Add(duplex.SinceHeard(conn))}, l.config))
		}
	}
}

func (l *secureListener) shakeHands(secure *tls.Conn) {
	ctx, cancel := context.WithTimeout(l.open, slowClientTime)
	defer cancel()
	var conn net.Conn = secure // the server meets a failed handshake's error again, and reports it
	if secure.HandshakeContext(ctx) == nil {
		if protocol := secure.ConnectionState().NegotiatedProtocol; protocol == "" || strings.HasPrefix(protocol, "http/1.") {
			conn = secureClientConn{&clientConn{Conn: secure}}
		}
	}
	if !l.offer(accepted{conn: conn}) {
		duplex.Drop(conn)
	}
}

func (l *secureListener) offer(next accepted) (taken bool) {
	select {
	case l.ready <- next:
		return true
	case <-l.open.Done():
		return false
	}
}

func (l *secureListener) Accept() (net.Conn, error) {
	select {
	case next := <-l.ready:
		return next.conn, next.err
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *secureListener) Close() error {
	l.shut()
	return l.Listener.Close()
}
