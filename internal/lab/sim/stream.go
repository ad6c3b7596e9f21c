package sim

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

// Dial implements group.Transport.
func (p *Process) Dial(_ context.Context, to peer.ID) (net.Conn, error) {
	near, far, receiver, err := p.Connect(to)
	if err == nil {
		receiver.Go(func() { receiver.Groups.ServeCopy(far) })
	}
	return near, err
}

var errUnreachable = errors.New("no route to the node")

// Connect returns both ends of a stream to a node's process. Bytes arrive in order, wait while
// the link is cut, and end when either process dies.
func (p *Process) Connect(to peer.ID) (near, far net.Conn, receiver *Process, err error) {
	c := p.cluster
	dice, cut, _ := c.route(p.ID, to)
	p.Sleep(latency(dice))
	_, cutBack, _ := c.route(to, p.ID)
	if receiver = c.Node(to).Process(); receiver == nil || cut || cutBack || p.Ctx.Err() != nil {
		return nil, nil, nil, errUnreachable
	}
	a, b := newConn(p), newConn(receiver)
	a.other, b.other = b, a
	c.mu.Lock()
	defer c.mu.Unlock()
	p.streams, receiver.streams = append(p.streams, a), append(receiver.streams, b)
	return a, b, receiver, nil
}

func (p *Process) breakStreams() {
	p.cluster.mu.Lock()
	streams := p.streams
	p.cluster.mu.Unlock()
	for _, stream := range streams {
		_ = stream.Close()
		p.Sleep(time.Microsecond)
	}
}

// conn is one end of a stream. Writes never block.
type conn struct {
	process *Process
	other   *conn
	changed chan struct{}

	mu       sync.Mutex
	outgoing [][]byte // nil stands for the end
	unread   []byte
	readErr  error
	closed   bool
	deadline time.Time
}

func newConn(p *Process) *conn { return &conn{process: p, changed: make(chan struct{}, 1)} }

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.process.Ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	c.queue(append([]byte{}, p...))
	return len(p), nil
}

// queue needs c.mu.
func (c *conn) queue(piece []byte) {
	if c.outgoing = append(c.outgoing, piece); len(c.outgoing) == 1 {
		c.process.cluster.schedule(c.process.Node, time.Microsecond, c.transmit)
	}
}

// transmit delivers what is queued, once the link lets it.
func (c *conn) transmit() {
	cluster, receiver := c.process.cluster, c.other.process
	dice, cut, _ := cluster.route(c.process.ID, receiver.ID)
	if cut && receiver.Ctx.Err() == nil {
		c.process.After(200*time.Millisecond, c.transmit)
		return
	}
	receiver.Sleep(latency(dice))
	c.mu.Lock()
	pieces := c.outgoing
	c.outgoing = nil
	c.mu.Unlock()
	c.other.update(func(other *conn) {
		other.unread = append(other.unread, slices.Concat(pieces...)...)
		if pieces[len(pieces)-1] == nil && other.readErr == nil {
			other.readErr = io.EOF
		}
	})
}

func (c *conn) update(change func(*conn)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(c)
	wait.Notify(c.changed)
}

func (c *conn) Read(p []byte) (int, error) {
	for {
		c.mu.Lock()
		n, err, deadline := copy(p, c.unread), c.readErr, c.deadline
		c.unread = c.unread[n:]
		c.mu.Unlock()
		switch {
		case n > 0 || len(p) == 0:
			return n, nil
		case err != nil:
			return 0, err
		case deadline.IsZero():
			<-c.changed
		case time.Until(deadline) <= 0:
			return 0, os.ErrDeadlineExceeded
		default:
			cancel := c.process.After(time.Until(deadline), func() { wait.Notify(c.changed) })
			<-c.changed
			cancel()
		}
	}
}

func (c *conn) Close() error {
	c.update(func(c *conn) {
		if !c.closed {
			c.closed, c.unread, c.readErr = true, nil, net.ErrClosed
			c.queue(nil)
		}
	})
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.update(func(c *conn) { c.deadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error  { return c.SetReadDeadline(t) }
func (*conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr            { return peer.Addr{Node: c.process.ID} }
func (c *conn) RemoteAddr() net.Addr           { return peer.Addr{Node: c.other.process.ID} }
