package proxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"tidewell/internal/front/route"
	"tidewell/internal/front/upstream"
	"tidewell/internal/stack"
)

// maxHeldBodyBytes is the largest body that is read before the request is sent. It
// then goes in one write, and can be offered to a second home if the first refuses it.
const maxHeldBodyBytes = 32 << 10

// exchange is one request and its response, on the entry or on the home.
type exchange struct {
	w      http.ResponseWriter
	r      *http.Request
	began  time.Time
	queued time.Duration // in the kernel, before it began
	stall  time.Duration // how long its answer may wait for a processor
	name   string        // of the app
	ask    stack.Ask
	seated bool // in the lobby
	// forEntry says that w leads to another node's proxy, not to the client.
	heldAgain  bool // it was too late to refuse
	forEntry   bool
	streamed   *streamedBody // nil if the body is held, or there is none
	connection []string      // the client's Connection header
	offered    bool          // it has gone from an entry to a home

	wake, timing string

	// On the entry only.
	client  *client // nil for HTTP/2
	home    *route.Home
	observe func(Observation)
}

type streamedBody struct {
	io.ReadCloser
	ended atomic.Bool
	atEnd func()
}

func (b *streamedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF && !b.ended.Swap(true) {
		b.atEnd()
	}
	return n, err
}

// takeBody makes x.r a copy of the request whose body is ready to be sent.
func (x *exchange) takeBody() error {
	r := x.r
	if r.ContentLength == 0 && len(r.Trailer) == 0 {
		return nil
	}
	copied := *r // the server goes on using its own
	x.r = &copied
	if len(r.Trailer) > 0 {
		copied.ContentLength = -1 // HTTP/2 can have both, but HTTP/1.1 needs chunks for a trailer
	}
	control := http.NewResponseController(x.w)
	if copied.ContentLength < 0 || copied.ContentLength > maxHeldBodyBytes {
		_ = control.EnableFullDuplex() // HTTP/2 always is
		// The server's has the announced names now, and all fields once the body has ended.
		copied.Trailer = passedTrailer(r.Trailer, x.connection)
		x.streamed = &streamedBody{ReadCloser: r.Body, atEnd: func() { maps.Copy(copied.Trailer, passedTrailer(r.Trailer, x.connection)) }}
		x.r.Body = x.streamed
		return nil
	}
	_ = control.SetReadDeadline(x.began.Add(slowClientTime))
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return fmt.Errorf("read request body: %w", err)
	}
	_ = control.SetReadDeadline(time.Time{})
	x.r.Body, x.began = upstream.HeldBody{Reader: bytes.NewReader(body)}, time.Now()
	return nil
}

// rewind makes the request ready to be offered again, if it can be.
func (x *exchange) rewind() bool {
	if held, ok := x.r.Body.(upstream.HeldBody); ok {
		_, _ = held.Seek(0, io.SeekStart)
	}
	return x.canRewind()
}

func (x *exchange) canRewind() bool { return x.streamed == nil || !x.offered }

// closeIfBodyUnread keeps the server from waiting for the rest of a body before it
// sends an early response, and from taking that rest for the next request.
func (x *exchange) closeIfBodyUnread() {
	if x.streamed != nil && !x.streamed.ended.Load() && x.r.ProtoMajor == 1 {
		x.w.Header().Set("Connection", "close")
	}
}

// noteWake adds a wait to what the response will report. One cold start makes it cold.
func (x *exchange) noteWake(origin, timing string) {
	if origin != "" && x.wake != "cold" {
		x.wake = origin
	}
	if timing != "" && !strings.Contains(x.timing, timing) {
		x.timing = strings.TrimPrefix(x.timing+", "+timing, ", ")
	}
}

func (x *exchange) report(outcome Outcome) {
	if x.observe != nil {
		x.observe(Observation{App: x.name, Outcome: outcome, Wake: x.wake, Waited: time.Since(x.began)})
	}
}

// relay passes the response on. It returns an error only if it has written nothing.
func (x *exchange) relay(ctx context.Context, resp *upstream.Response) error {
	switching := resp.StatusCode == http.StatusSwitchingProtocols
	if switching && x.r.Header.Get("Upgrade") == "" {
		return errors.New("the app switched protocols unasked")
	}
	if x.home != nil {
		x.home.Answered()
	}
	x.report(Forwarded)
	x.client.willAnswer(isEventStream(resp.Response))
	header := x.w.Header()
	copyResponseHeader(header, resp.Response)
	if x.wake != "" {
		header[WakeHeader] = []string{x.wake}
	}
	if x.timing != "" && x.forEntry {
		header[timingHeader] = []string{x.timing}
	} else if x.timing != "" {
		header["Server-Timing"] = append([]string{x.timing}, header["Server-Timing"]...)
	}
	if switching {
		header["Connection"], header["Upgrade"] = []string{"Upgrade"}, resp.Header["Upgrade"]
		if client, err := upstream.Switch(x.w); err == nil {
			upstream.Splice(ctx, client, resp.Upgraded())
		}
		return nil
	}
	x.closeIfBodyUnread()
	x.w.WriteHeader(resp.StatusCode)
	control := http.NewResponseController(x.w)
	if err := resp.CopyTo(x.w, func() { _ = control.Flush() }); err != nil {
		_ = control.Flush()
		if !x.r.ProtoAtLeast(1, 1) {
			reset(control) // HTTP/1.0 has no chunks, and a plain close is how a body ends
		}
		// The only way that net/http offers to end a response so that it does not look whole.
		panic(http.ErrAbortHandler)
	}
	if len(resp.Trailer) > 0 {
		_ = control.Flush() // or the server gives a short body a Content-Length, which leaves no place for a trailer
		for name, values := range passedTrailer(resp.Trailer, resp.Header["Connection"]) {
			delete(header, name) // or the server repeats a header field of that name
			header[http.TrailerPrefix+name] = values
		}
	}
	return nil
}

func reset(control *http.ResponseController) {
	conn, _, err := control.Hijack()
	if err != nil {
		return
	}
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	_ = conn.Close()
}
