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

	"tidewell/internal/duplex"
)

const (
	// appIdleTime is short because only one caller can use the connection, and some apps serve no other while it is open.
	appIdleTime  = 25 * time.Millisecond
	maxIdleConns = 1024
	// MaxDials is how many connections a pool makes at once. A new one costs as much as ten requests, so
	// without a limit a node that has fallen behind does nothing but dial. A limit on the
	// connections in use would cap slow apps instead, which cost it nothing.
	MaxDials = 16
)

// Pool keeps connections to one server. An empty pool has no goroutine or timer.
type Pool struct {
	toNode   bool // the server is a node, whose framing is trusted: all callers share its connections
	idleTime time.Duration

	dial              func(context.Context) (net.Conn, error)
	dials, dialsAhead chan struct{} // have a token for each that is under way

	mu         sync.Mutex
	idle       []*Conn     // oldest first
	waiting    list.List   // of waiter, oldest first
	sweeper    *time.Timer // nil when no sweep is due
	generation int         // connections of an earlier one are not kept
}

type waiter struct {
	caller Caller
	handed chan *Conn
}

// NewPool returns a pool that makes its connections to an app with dial.
func NewPool(dial func(context.Context) (net.Conn, error)) *Pool {
	return &Pool{idleTime: appIdleTime, dial: dial, dials: make(chan struct{}, MaxDials), dialsAhead: make(chan struct{}, MaxDials)}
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

// Get returns a connection, which is a new one unless the server is a node. The context bounds only this call.
func (p *Pool) Get(ctx context.Context) (*Conn, error) { return p.GetFor(ctx, 0) }

// GetFor is Get for a caller that may have left a connection here, and may come again.
func (p *Pool) GetFor(ctx context.Context, caller Caller) (*Conn, error) {
	return p.get(ctx, caller, p.dials)
}

// GetAhead is Get for a request that is not to wait behind another app's crowd.
func (p *Pool) GetAhead(ctx context.Context) (*Conn, error) { return p.get(ctx, 0, p.dialsAhead) }

func (p *Pool) get(ctx context.Context, caller Caller, dials chan struct{}) (*Conn, error) {
	for {
		c, err := p.take(ctx, caller, dials)
		if err != nil {
			return nil, fmt.Errorf("wait for a connection: %w", err)
		} else if c == nil {
			c, err = p.open(ctx, caller)
			<-dials
			return c, err
		}
		if time.Since(c.idleSince) < p.idleTime && c.quiet() {
			return c, nil
		}
		_ = c.socket.Close()
	}
}

// take waits for a kept connection, or returns nil once the caller has a turn to open one.
func (p *Pool) take(ctx context.Context, caller Caller, dials chan struct{}) (c *Conn, err error) {
	p.mu.Lock()
	for i, c := range slices.Backward(p.idle) {
		if c.caller == caller {
			p.idle = slices.Delete(p.idle, i, i+1)
			p.mu.Unlock()
			return c, nil
		}
	}
	handed := make(chan *Conn, 1)
	place := p.waiting.PushBack(waiter{caller, handed})
	if dials == p.dialsAhead {
		p.waiting.MoveToFront(place)
	}
	p.mu.Unlock()
	select {
	case c = <-handed:
		return c, nil
	case dials <- struct{}{}:
	case <-ctx.Done():
		err = ctx.Err()
	}
	p.mu.Lock()
	p.waiting.Remove(place)
	p.mu.Unlock()
	if len(handed) == 0 {
		return nil, err
	} else if err == nil {
		<-dials
	}
	return <-handed, nil
}

func (p *Pool) open(ctx context.Context, caller Caller) (*Conn, error) {
	p.mu.Lock()
	generation := p.generation
	p.mu.Unlock()
	socket, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := &Conn{
		pool: p, socket: socket, raw: duplex.KernelSocket(socket), source: gatedReader{from: socket}, caller: caller, generation: generation,
	}
	c.limit.R = &c.source
	c.in = bufio.NewReader(&c.limit)
	return c, nil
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
	if first := p.waiting.Front(); first != nil && first.Value.(waiter).caller == c.caller {
		p.waiting.Remove(first).(waiter).handed <- c
		return true
	}
	p.idle = append(p.idle, c)
	if p.sweeper == nil {
		p.sweeper = time.AfterFunc(p.idleTime, p.sweep)
	}
	return true
}

func (p *Pool) sweep() {
	p.mu.Lock()
	old := 0
	for old < len(p.idle) && time.Since(p.idle[old].idleSince) >= p.idleTime {
		old++
	}
	expired := slices.Clone(p.idle[:old])
	p.idle = slices.Delete(p.idle, 0, old)
	if len(p.idle) == 0 {
		p.sweeper = nil
	} else if p.sweeper != nil {
		p.sweeper.Reset(p.idleTime)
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
	caller     Caller
	generation int
	idleSince  time.Time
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
