package upstream

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
)

// MaxResponseHeaderBytes bounds the memory that a server's header can take.
const MaxResponseHeaderBytes = 1 << 20

var errHeaderTooLong = errors.New("the response header is over 1 MiB")

// Response is a server's answer. Read its body with either Read or CopyTo, and call
// Close, not Body.Close, which would wait for the rest of it.
type Response struct {
	*http.Response
	conn     *Conn
	keepOpen func() bool // stops the context from closing conn, if it has not yet
	bodySent atomic.Bool
	drained  bool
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
			r.drained = r.Body == http.NoBody && r.StatusCode >= 200
			return nil
		}
	}
}

func (r *Response) Read(p []byte) (int, error) {
	n, err := r.Body.Read(p)
	r.drained = r.drained || err == io.EOF
	return n, err
}

// CopyTo writes the body to w. It calls flush whenever it is about to wait for the
// server, so a stream's messages leave at once and a short response in one write.
func (r *Response) CopyTo(w io.Writer, flush func()) error {
	if r.drained {
		return nil
	}
	r.conn.source.onWait = flush
	if r.ContentLength > 0 { // there is nothing more to parse
		early, _ := r.conn.in.Peek(int(min(r.ContentLength, int64(r.conn.in.Buffered()))))
		_, err := w.Write(early)
		if _, _ = r.conn.in.Discard(len(early)); err == nil {
			err = r.conn.source.writeTo(w, r.ContentLength-int64(len(early)))
		}
		r.drained = err == nil
		return err
	}
	buffer := smallBuffers.Get().(*[smallReadBytes]byte)
	defer smallBuffers.Put(buffer)
	_, err := io.CopyBuffer(struct{ io.Writer }{w}, r, buffer[:]) // ReadFrom would flush the header alone
	return err
}

// Upgraded returns the connection after a 101 response. Reads still pass the gate.
func (r *Response) Upgraded() Stream {
	return Stream{Conn: r.conn.socket, Reader: r.conn.in}
}

// Close ends the exchange, and keeps the connection if both sides finished cleanly.
func (r *Response) Close() {
	c := r.conn
	clean := r.drained && !r.Response.Close && r.bodySent.Load() && c.in.Buffered() == 0 && len(c.source.passed) == 0 && c.source.err == nil
	if !r.keepOpen() || !clean {
		_ = c.socket.Close()
		c.source.release()
		return
	}
	c.source = gatedReader{from: c.socket}
	c.pool.put(c)
}
