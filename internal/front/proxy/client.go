package proxy

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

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

	mu        sync.Mutex
	answering bool // the connection is the response's from now on
	endless   bool // the response is a stream, which a client ends by leaving
}

// watchClient makes x.r's context last until the client has left, or until done is called.
func (x *exchange) watchClient() (done func()) {
	if x.r.ProtoMajor != 1 {
		return func() {}
	}
	ctx, leave := context.WithCancel(context.WithoutCancel(x.r.Context()))
	c := &client{r: x.r, leave: leave}
	stop := context.AfterFunc(x.r.Context(), func() { c.awaitLeaving(ctx) })
	x.r, x.client = x.r.WithContext(ctx), c
	return func() { stop(); leave() }
}

// willAnswer must come before the first byte of a response. The client may be nil.
func (c *client) willAnswer(endless bool) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.answering, c.endless = true, endless
	}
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
		if late() {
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
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_ESTABLISHED
}

// probe sends the one thing that may precede any response. Failing that, TCP's keep-alive finds out within minutes.
func (c *client) probe() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.answering && c.r.ProtoAtLeast(1, 1) {
		conn := socketOf(c.r).conn
		_ = conn.SetWriteDeadline(time.Now().Add(slowClientTime))
		if _, err := io.WriteString(conn, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			_ = conn.Close()
		}
		_ = conn.SetWriteDeadline(time.Time{})
	}
}
