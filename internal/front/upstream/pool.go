// Package upstream sends HTTP/1.1 requests over kept connections, each at most once.
//
// It stands in for http.Transport, which resends requests that it thinks are safe
// to repeat, cannot say whether a failed request was sent, and spends two goroutines
// on each connection. It also puts the ownership gate where nothing can go around
// it: under the parser, on every read from the connection.
package upstream

import (
	"bufio"
	"container/list"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// appIdleTime is below the shortest keep-alive of common servers (gunicorn's 2 s).
	// A request that crosses the server's close could not be resent.
	appIdleTime  = time.Second
	maxIdleConns = 1024
	// MaxDials is how many connections a pool makes at once. A new one costs as much as ten requests, so
	// without a limit a node that has fallen behind does nothing but dial. A limit on the
	// connections in use would cap slow apps instead, which cost it nothing.
	MaxDials = 16
)

// Pool keeps connections to one server. An empty pool has no goroutine or timer.
type Pool struct {
	// IdleTime is how long a connection is kept. Raise it, before the first request,
	// only for a server that never closes an idle connection.
	IdleTime time.Duration

	dial  func(context.Context) (net.Conn, error)
	dials chan struct{} // has a token for each that is under way

	mu         sync.Mutex
	idle       []*Conn     // oldest first
	waiting    list.List   // of chan *Conn, oldest first; empty unless idle is
	sweeper    *time.Timer // nil when no sweep is due
	generation int         // connections of an earlier one are not kept
}

// NewPool returns a pool that makes its connections with dial.
func NewPool(dial func(context.Context) (net.Conn, error)) *Pool {
	return &Pool{IdleTime: appIdleTime, dial: dial, dials: make(chan struct{}, MaxDials)}
}

// CloseIdle closes the idle connections, and those in use once their requests end.
func (p *Pool) CloseIdle() {
	p.mu.Lock()
	p.generation++
	idle := p.idle
	p.idle = nil
	if p.sweeper != nil {
		p.sweeper.Stop()
		p.sweeper = nil
	}
	p.mu.Unlock()
	closeAll(idle)
}

// Warm makes sure that a connection is ready for a request that is about to come.
func (p *Pool) Warm(ctx context.Context) {
	if c, err := p.Get(ctx); err == nil {
		p.put(c)
	}
}

// Get returns a kept connection or a new one. The context bounds only this call.
func (p *Pool) Get(ctx context.Context) (*Conn, error) {
	for {
		c, err := p.take(ctx)
		if err != nil {
			return nil, fmt.Errorf("wait for a connection: %w", err)
		} else if c == nil {
			return p.open(ctx)
		}
		if time.Since(c.idleSince) < p.IdleTime && c.quiet() {
			return c, nil
		}
		_ = c.socket.Close()
	}
}

// take waits for a kept connection, or returns nil once the caller has a turn to open one.
func (p *Pool) take(ctx context.Context) (c *Conn, err error) {
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		defer p.mu.Unlock()
		c = p.idle[last]
		p.idle = slices.Delete(p.idle, last, last+1)
		return c, nil
	}
	handed := make(chan *Conn, 1)
	place := p.waiting.PushBack(handed)
	p.mu.Unlock()
	select {
	case c = <-handed:
		return c, nil
	case p.dials <- struct{}{}:
	case <-ctx.Done():
		err = ctx.Err()
	}
	p.mu.Lock()
	p.waiting.Remove(place)
	p.mu.Unlock()
	if len(handed) == 0 {
		return nil, err
	} else if err == nil {
		<-p.dials
	}
	return <-handed, nil
}

func (p *Pool) open(ctx context.Context) (*Conn, error) {
	defer func() { <-p.dials }()
	p.mu.Lock()
	generation := p.generation
	p.mu.Unlock()
	socket, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	return p.newConn(socket, generation), nil
}

func (p *Pool) put(c *Conn) {
	c.idleSince, c.Meanwhile = time.Now(), nil
	if !p.keep(c) {
		_ = c.socket.Close()
	}
}

func (p *Pool) keep(c *Conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.generation != p.generation || len(p.idle) >= maxIdleConns {
		return false
	}
	if first := p.waiting.Front(); first != nil {
		p.waiting.Remove(first).(chan *Conn) <- c
		return true
	}
	p.idle = append(p.idle, c)
	if p.sweeper == nil {
		p.sweeper = time.AfterFunc(p.IdleTime, p.sweep)
	}
	return true
}

func (p *Pool) sweep() {
	p.mu.Lock()
	old := 0
	for old < len(p.idle) && time.Since(p.idle[old].idleSince) >= p.IdleTime {
		old++
	}
	expired := slices.Clone(p.idle[:old])
	p.idle = slices.Delete(p.idle, 0, old)
	if len(p.idle) == 0 {
		p.sweeper = nil
	} else if p.sweeper != nil {
		p.sweeper.Reset(p.IdleTime)
	}
	p.mu.Unlock()
	closeAll(expired)
}

func closeAll(conns []*Conn) {
	for _, c := range conns {
		_ = c.socket.Close()
	}
}

// Conn is a connection that is ready for one request.
type Conn struct {
	// Meanwhile, if set, runs in the next Do between sending the request and reading the
	// response. It is left out if the client could send more: a streamed body, or an upgrade.
	Meanwhile func(context.Context)

	pool       *Pool
	socket     net.Conn
	raw        syscall.RawConn // nil unless socket is a kernel socket
	source     gatedReader
	limit      io.LimitedReader // on source, while a header is read
	in         *bufio.Reader
	out        *bufio.Writer
	generation int
	idleSince  time.Time
}

func (p *Pool) newConn(socket net.Conn, generation int) *Conn {
	c := &Conn{pool: p, socket: socket, source: gatedReader{from: socket}, out: bufio.NewWriter(socket), generation: generation}
	c.limit.R = &c.source
	c.in = bufio.NewReader(&c.limit)
	if secure, ok := socket.(interface{ NetConn() net.Conn }); ok {
		socket = secure.NetConn()
	}
	if kernel, ok := socket.(syscall.Conn); ok {
		c.raw, _ = kernel.SyscallConn()
	}
	return c
}

// quiet reports whether the server has neither closed nor written to an idle
// connection. Finding out now turns a lost request into a new connection.
func (c *Conn) quiet() bool {
	var probe [1]byte
	if c.raw == nil {
		return true
	}
	var peekErr error
	err := c.raw.Control(func(fd uintptr) {
		_, _, peekErr = unix.Recvfrom(int(fd), probe[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
	})
	return err == nil && peekErr == unix.EAGAIN
}
