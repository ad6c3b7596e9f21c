package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

const (
	// maxBacklogBytes bounds what waits for one slow node.
	maxBacklogBytes = 64 << 20
	// joinBelowBytes is the body size up to which a frame is one TLS record.
	joinBelowBytes = 8 << 10
	// Silence is counted in ticks and not read off a clock, so a node that was
	// itself paused or starved does not blame its peers.
	ticksPerSilence = 12
)

var (
	errSilent  = errors.New("it stopped answering")
	errBacklog = errors.New("too much is waiting to be sent to it")
)

// conn is a shared connection, in either direction, from its first use on.
type conn struct {
	t        *Transport
	peer     ID
	created  time.Time
	ctx      context.Context // ends with the connection; its cause says why
	cancel   context.CancelCauseFunc
	reads    atomic.Uint64 // that brought bytes
	drained  chan struct{} // wakes the pump
	replaced chan struct{} // closed when the peer has made another connection, which takes the new traffic
	attached chan struct{} // closed once the handshake is done
	arriving assembly      // used by the reader alone

	mu        sync.Mutex
	tls       *tls.Conn // nil while dialling
	sock      *socket
	scratch   []byte // frames written while dialling; afterwards reused for each frame
	bulk      bulkQueue
	lastCall  uint64
	awaited   map[uint64]chan frame
	serving   map[uint64]context.CancelFunc
	watchers  int
	early     []byte    // see Herald
	keptUntil time.Time // see Keep
	prefaced  time.Time

	timer       *time.Timer
	ticking     bool // the timer counts silence; otherwise it waits for the idle timeout
	unanswered  bool // a message was sent and nothing heard since
	silentTicks int
	readsAtTick uint64
	saidBye     bool
	heardBye    bool
}

func newConn(t *Transport, peer ID) *conn {
	c := &conn{
		t: t, peer: peer, created: time.Now(), drained: make(chan struct{}, 1), replaced: make(chan struct{}), attached: make(chan struct{}),
		awaited: map[uint64]chan frame{}, serving: map[uint64]context.CancelFunc{},
	}
	c.ctx, c.cancel = context.WithCancelCause(t.ctx)
	return c
}

func (c *conn) lockIfUsable() bool {
	c.mu.Lock()
	if c.ctx.Err() == nil && !c.saidBye && !c.heardBye {
		return true
	}
	c.mu.Unlock()
	return false
}

// dial connects to addr, or to the peer's own address if addr is empty.
func (c *conn) dial(addr string, pause time.Duration) {
	time.Sleep(pause)
	tc, err := c.t.connect(c.ctx, addr, hello{to: c.peer}, c.earlyMessage)
	if err != nil {
		c.close(err)
		return
	}
	c.run(tc)
}

// run sends what was waiting and reads until the connection ends.
func (c *conn) run(tc *tls.Conn) {
	err := c.attach(tc)
	for err == nil {
		var f frame
		if f, err = readFrame(c); err == nil {
			err = c.receive(f)
		}
	}
	c.close(err)
}

func (c *conn) attach(tc *tls.Conn) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tls, c.sock = tc, tc.NetConn().(*socket)
	defer close(c.attached)
	c.timer = time.AfterFunc(c.tickGap(), c.tick)
	c.ticking = true
	c.sock.drained = c.drained
	c.sock.limitUnsent()
	defer wait.Notify(c.drained)
	if err := errors.Join(c.ctx.Err(), c.sock.unblock()); err != nil {
		return err
	}
	if f, isDue := c.duePreface(); isDue {
		c.scratch = slices.Concat(f.appendHead(nil), f.body, c.scratch)
	}
	if len(c.scratch) == 0 {
		return nil
	}
	_, err := tc.Write(c.scratch)
	c.scratch = nil
	c.sock.flush()
	return err
}

// Read notes every sign of life, also in the middle of a large frame.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.tls.Read(p)
	c.reads.Add(1)
	return n, err
}

func (c *conn) receive(f frame) error {
	switch f.kind {
	case kindMessage:
		if prefacer := c.t.opts.Prefacer; prefacer != nil && f.name == prefaceChannel {
			prefacer.HearPreface(c.peer, f.body, time.Since(c.created))
		}
		c.t.deliver(c.peer, f.name, f.body)
	case kindPiece:
		whole, done, err := c.arriving.add(f)
		if !done {
			return err
		}
		c.t.deliver(c.peer, f.name, whole)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.markActive()
	switch f.kind {
	case kindMessage:
		if f.name == keepChannel {
			c.keptUntil = time.Now().Add(keepTime)
		}
	case kindRequest:
		c.startServing(f)
	case kindReply, kindFailure:
		if reply, ok := c.awaited[f.call]; ok {
			delete(c.awaited, f.call)
			reply <- f
		}
	case kindCancel:
		if cancel, ok := c.serving[f.call]; ok {
			cancel()
		}
	case kindPing:
		_ = c.write(frame{kind: kindPong}) // a backlog is a sign of life too
	case kindBye:
		c.heardBye = true
	}
	return nil
}

// backlogBytes needs c.mu. It leaves out the bulk queue.
func (c *conn) backlogBytes() int {
	if c.sock == nil {
		return len(c.scratch)
	}
	return c.sock.backlogBytes()
}

// write needs c.mu.
func (c *conn) write(f frame) error {
	if err := f.checkSize(); err != nil {
		return err
	}
	if err := context.Cause(c.ctx); err != nil {
		return unreachable(c.peer, err)
	}
	if c.backlogBytes() > maxBacklogBytes {
		return unreachable(c.peer, errBacklog)
	}
	c.t.bytesSent.Add(uint64(frameHeaderBytes + len(f.name) + len(f.body)))
	if c.tls == nil {
		c.scratch = append(f.appendHead(c.scratch), f.body...)
		return nil
	}
	c.markActive()
	joined := min(len(f.body), joinBelowBytes)
	c.scratch = append(f.appendHead(c.scratch[:0]), f.body[:joined]...)
	_, err := c.tls.Write(c.scratch)
	if err == nil && joined < len(f.body) {
		_, err = c.tls.Write(f.body[joined:])
	}
	if err != nil {
		c.closeLocked(err)
		return unreachable(c.peer, err)
	}
	c.sock.flush()
	return nil
}

func (c *conn) tickGap() time.Duration { return c.t.opts.Silence / ticksPerSilence }

// markActive needs c.mu.
func (c *conn) markActive() {
	if !c.ticking && c.timer != nil {
		c.ticking = true
		c.timer.Reset(c.tickGap())
	}
}

// tick probes a peer that owes an answer, and otherwise winds the connection
// down. Both ends say goodbye before it closes, so idleness never fails a call.
func (c *conn) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	reads := c.reads.Load()
	heard := reads != c.readsAtTick
	if heard {
		c.readsAtTick, c.silentTicks, c.unanswered = reads, 0, false
		if f, isDue := c.duePreface(); isDue {
			_ = c.write(f) // the next will do
		}
	}
	needed := len(c.awaited) > 0 || c.watchers > 0 || len(c.bulk.messages) > 0
	if !needed && !c.saidBye && (c.heardBye || !c.ticking && time.Now().After(c.keptUntil)) {
		c.saidBye = true
		_ = c.write(frame{kind: kindBye})
	}
	switch {
	case c.saidBye && c.heardBye:
		c.closeLocked(net.ErrClosed)
		return
	case !needed && !c.unanswered && !c.saidBye:
		c.ticking, c.scratch = false, nil
		c.sock.shrink()
		c.timer.Reset(c.t.opts.Idle)
		return
	case !heard:
		if c.silentTicks++; c.silentTicks >= ticksPerSilence {
			c.closeLocked(errSilent)
			return
		}
		_ = c.write(frame{kind: kindPing})
	}
	c.timer.Reset(c.tickGap())
}

func (c *conn) close(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked(cause)
}

func (c *conn) closeLocked(cause error) {
	c.cancel(cause)
	if c.sock != nil {
		_ = c.sock.Close()
		c.timer.Stop()
	}
	c.t.forget(c)
}
