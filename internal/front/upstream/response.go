package upstream

import (
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"tidewell/internal/duplex"
)

// MaxResponseHeaderBytes bounds the memory that a server's header can take.
const MaxResponseHeaderBytes = 1 << 20

// glanceTime bounds a read that only looks for the end of a connection.
const glanceTime = 10 * time.Millisecond

var errHeaderTooLong = errors.New("the response header is over 1 MiB")

// AppConn is a connection to an app on this node, which knows more of its other end than TCP tells.
type AppConn interface {
	// NoteUpgrade says that the connection carries HTTP no longer.
	NoteUpgrade()
	// NoteEvents says that it carries a response that may never end.
	NoteEvents()
	// IsHeld reports whether the app still has its end open, if only to read.
	IsHeld() bool
}

// Response is a server's answer. Read its body with either Read or CopyTo, and call
// Close, not Body.Close, which would wait for the rest of it.
type Response struct {
	*http.Response
	conn     *Conn
	keepOpen func() bool   // stops the context from closing conn, if it has not yet
	sent     chan struct{} // closed once the request's body is sent, or has failed
	bodySent atomic.Bool
	begun    atomic.Bool // the response's header has come
	drained  atomic.Bool // the response has been read to its end
	reusable bool
	withheld *http.Request // whose body is yet to be asked for
	// headIsOpen says that the end of the request's head waits for the first bytes of its body.
	headIsOpen bool
}

func (r *Response) readHeader(req *http.Request) (err error) {
	c := r.conn
	c.limit.N = MaxResponseHeaderBytes
	for {
		if r.Response, err = http.ReadResponse(c.in, req); err != nil {
			if c.limit.N <= 0 {
				return errHeaderTooLong
			}
			return err
		}
		if r.StatusCode >= 200 || r.StatusCode == http.StatusSwitchingProtocols {
			c.limit.N = 1 << 62
			r.begun.Store(true)
			r.drained.Store(r.Body == http.NoBody && r.StatusCode >= 200)
			r.reusable = !r.Response.Close && (c.pool.toNode || c.caller != 0 && leavesNothingBehind(req, r.Response))
			return nil
		}
		r.SendBody()
	}
}

func (r *Response) Read(p []byte) (int, error) {
	n, err := r.Body.Read(p)
	if err == io.EOF {
		r.drained.Store(true)
	}
	return n, err
}

// CopyTo writes the body to w. It calls flush whenever it is about to wait for the
// server, so a stream's messages leave at once and a short response in one write.
func (r *Response) CopyTo(w io.Writer, flush func()) error {
	if r.drained.Load() {
		return nil
	}
	r.conn.source.onWait = flush
	if r.ContentLength > 0 { // there is nothing more to parse
		early, _ := r.conn.in.Peek(int(min(r.ContentLength, int64(r.conn.in.Buffered()))))
		_, err := w.Write(early)
		if _, _ = r.conn.in.Discard(len(early)); err == nil {
			err = r.conn.source.writeTo(w, r.ContentLength-int64(len(early)))
		}
		r.drained.Store(err == nil)
		return err
	}
	buffer := smallBuffers.Get().(*[smallReadBytes]byte)
	defer smallBuffers.Put(buffer)
	_, err := io.CopyBuffer(struct{ io.Writer }{w}, r, buffer[:]) // ReadFrom would flush the header alone
	return err
}

// Discard drops a short answer to a request that came to nothing. The connection
// is then kept, or else reset: one that was merely closed would bar its port for a minute.
func (r *Response) Discard() {
	if !r.reusable || !r.bodySent.Load() || r.CopyTo(io.Discard, nil) != nil {
		r.reusable = false
		duplex.ResetOnClose(r.conn.socket, true)
	}
}

// NoteEvents tells the app's connection, which is then not used again.
func (r *Response) NoteEvents() {
	if app, ok := r.conn.socket.(AppConn); ok {
		app.NoteEvents()
		r.reusable = false
	}
}

// Upgraded returns the connection after a 101 response. Reads still pass the gate.
func (r *Response) Upgraded() Stream {
	if app, ok := r.conn.socket.(AppConn); ok {
		app.NoteUpgrade()
	}
	return Stream{Conn: r.conn.socket, Reader: r.conn.in}
}

// Sent is closed once no more of the request's body will be sent. A server may go on reading after it has answered.
func (r *Response) Sent() <-chan struct{} { return r.sent }

// IsDeserted reports whether the server has closed, and so will read no more of the request's body.
// Call it only after the response's end, and while the body is unfinished: it drops what else has come.
func (r *Response) IsDeserted() bool {
	socket := r.conn.socket
	_ = socket.SetReadDeadline(time.Now().Add(glanceTime))
	defer func() { _ = socket.SetReadDeadline(time.Time{}) }()
	if _, err := io.Copy(io.Discard, struct{ io.Reader }{socket}); errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	app, ok := socket.(AppConn)
	return !ok || !app.IsHeld()
}

// giveUp ends the exchange with its context. A client that has its answer may leave while the
// end of its upload is still on the way, so that is given time.
func (r *Response) giveUp(cause error) {
	switch isGone := errors.Is(cause, ErrServerGone); {
	case r.drained.Load() && !isGone:
		_ = r.conn.socket.SetWriteDeadline(time.Now().Add(duplex.HalfOpenTime))
	case isGone && r.conn.pool.toNode && duplex.HasHeardEnd(r.conn.socket): // its last words count
		_ = r.conn.socket.SetWriteDeadline(time.Now())
	default:
		r.hangUp()
	}
}

// hangUp closes the connection, with a reset if the server could take a part of the body for all of it.
// A node that has yet to answer gets one too, which frees the port at once.
func (r *Response) hangUp() {
	if !r.bodySent.Load() || r.conn.pool.toNode && !r.begun.Load() {
		duplex.ResetOnClose(r.conn.socket, true)
	}
	_ = r.conn.socket.Close()
}

// Close ends the exchange, and keeps the connection if both sides finished cleanly.
func (r *Response) Close() {
	c := r.conn
	clean := r.reusable && r.drained.Load() && r.bodySent.Load() && c.in.Buffered() == 0 && len(c.source.passed) == 0 && c.source.err == nil
	if !r.keepOpen() || !clean {
		r.hangUp()
		c.source.release()
		return
	}
	c.source = gatedReader{from: c.socket}
	c.pool.put(c)
}
