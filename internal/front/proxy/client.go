package proxy

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/duplex"
	"tidewell/internal/wait"
)

const (
	// halfCloseTime is how long after its request a client may stop sending without being suspected of having left.
	halfCloseTime = 5 * time.Second
	// resetPoll is how often the socket of such a client is looked at.
	resetPoll = 100 * time.Millisecond
)

// client tells an HTTP/1 client that has only stopped sending from one that has left. Both send a FIN,
// at which net/http ends the request. They differ once they are written to: the second answers with a reset.
type client struct {
	r     *http.Request // as net/http has it
	leave context.CancelFunc
	// isUploading holds a probe back, since the server may yet write a 100 Continue that was asked for.
	isUploading func() bool

	mu        sync.Mutex
	switched  bool // the connection is upgraded, and whoever reads it sees its end
	answering bool // the connection is the response's from now on
	endless   bool // the response is a stream, which a client ends by leaving
}

// watchClient makes x.r's context last until the client has left, or until done is called.
func (x *exchange) watchClient() (done func()) {
	if x.r.ProtoMajor != 1 {
		return func() {}
	}
	ctx, leave := context.WithCancel(context.WithoutCancel(x.r.Context()))
	c := &client{r: x.r, leave: leave, isUploading: x.isUploading}
	stop := context.AfterFunc(x.r.Context(), func() { c.awaitLeaving(ctx) })
	stopPolling := pollSocket(ctx, c.r, func(state uint8) bool {
		if c.hasSwitched() {
			return false
		} else if state != unix.BPF_TCP_ESTABLISHED && stop() {
			c.awaitLeaving(ctx)
		}
		return state == unix.BPF_TCP_ESTABLISHED
	})
	x.r, x.client = x.r.WithContext(ctx), c
	return func() { stop(); stopPolling(); leave() }
}

// watchEntry makes x.r's context end if the entry resets its stream while the body waits for the app.
func (x *exchange) watchEntry() (done func()) {
	if x.streamed == nil {
		return func() {}
	}
	ctx, leave := context.WithCancel(x.r.Context())
	stopPolling := pollSocket(ctx, x.r, func(state uint8) bool {
		if !isWritable(state) {
			leave()
		}
		return true
	})
	x.r = x.r.WithContext(ctx)
	return func() { stopPolling(); leave() }
}

// willAnswer must come before the first byte of a response. The client may be nil.
func (c *client) willAnswer(status int, endless bool) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answering, c.endless, c.switched = true, endless, status == http.StatusSwitchingProtocols
}

func (c *client) hasSwitched() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.switched
}

// awaitLeaving runs once the client's input has ended or failed.
func (c *client) awaitLeaving(ctx context.Context) {
	defer c.leave()
	late := func() bool { return queueTime(c.r) >= halfCloseTime }
	c.mu.Lock()
	walkedOut := c.answering && (c.endless || late())
	c.mu.Unlock()
	if walkedOut {
		return
	}
	for probe := sync.OnceFunc(c.probe); c.mayRead(); {
		if late() && !c.isUploading() {
			probe()
		}
		if !wait.For(ctx, resetPoll) {
			return
		}
	}
}

// mayRead reports whether the connection is still open towards the client. Under TLS the input can end without a FIN.
func (c *client) mayRead() bool {
	state, _ := tcpInfo(c.r)
	return isWritable(state)
}

// probe sends the first bytes of the response, which do not depend on what it will be.
func (c *client) probe() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := clientConnOf(socketOf(c.r).conn); conn != nil && !c.answering {
		_ = conn.SetWriteDeadline(time.Now().Add(slowClientTime))
		if conn.beginResponse() != nil {
			duplex.Drop(conn)
		}
		_ = conn.SetWriteDeadline(time.Time{})
	}
}
