package upstream

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
)

// ErrNotSent marks a failure before any byte of the request was written. After
// any other error from Do, the server may or may not have acted.
var ErrNotSent = errors.New("request not sent")

const usualHeaderBytes = 1 << 10

// HeldBody is a request body that is all in memory, so Do writes it along with
// the header and needs no goroutine for it.
type HeldBody struct{ *bytes.Reader }

// Close does nothing.
func (HeldBody) Close() error { return nil }

// Do is Get and then Conn.Do.
func (p *Pool) Do(ctx context.Context, req *http.Request, gate Gate) (*Response, error) {
	c, err := p.Get(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	return c.Do(ctx, req, gate)
}

// Do sends the request once and returns the response, which the caller must close.
// Every byte of the response has passed the gate, which may be nil. When ctx ends the
// connection is closed. A body that is not held is read by another goroutine, until a read fails.
// If the request has an Expect field, that begins only with the server's 100, or with Response.SendBody.
func (c *Conn) Do(ctx context.Context, req *http.Request, gate Gate) (*Response, error) {
	if ctx.Err() != nil {
		c.pool.put(c)
		return nil, fmt.Errorf("%w: %w", ErrNotSent, context.Cause(ctx))
	}
	c.source.ctx, c.source.gate = ctx, gate
	resp := &Response{conn: c, sent: make(chan struct{})}
	resp.keepOpen = context.AfterFunc(ctx, func() { resp.giveUp(context.Cause(ctx)) })

	head := bytes.NewBuffer(make([]byte, 0, usualHeaderBytes))
	writeFields(head, req)
	held, isHeld := req.Body.(HeldBody)
	toApp := !c.pool.toNode
	switch {
	case isHeld:
		body, _ := io.ReadAll(held)
		head.WriteString(headEnd(toApp && readsAsRequest(body)))
		head.Write(body)
	case toApp && req.ContentLength > 0 && req.Header["Expect"] == nil:
		resp.headIsOpen = true
	default: // chunks begin with their size, which is no request
		head.WriteString(headEnd(false))
	}
	// A server may answer and close before it has read the body, so read on regardless.
	waits := req.Header["Expect"] != nil
	if _, err := c.socket.Write(head.Bytes()); (err == nil || waits && !toApp) && !isHeld && req.ContentLength != 0 {
		if resp.withheld = req; !waits {
			resp.SendBody()
		}
	} else {
		resp.bodySent.Store(err == nil)
		close(resp.sent)
		if c.Meanwhile != nil && req.Header["Upgrade"] == nil {
			c.Meanwhile(ctx)
		}
	}
	if err := resp.readHeader(req); err != nil {
		resp.Close()
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return nil, fmt.Errorf("read response: %w", err)
	}
	return resp, nil
}

// SendBody begins to send a body that was withheld, if there is one.
func (r *Response) SendBody() {
	if r.withheld != nil {
		go r.stream(r.withheld)
		r.withheld = nil
	}
}

// WithholdsBody reports whether nothing of a streamed body has been read, so that it can go to another server.
func (r *Response) WithholdsBody() bool { return r.withheld != nil }

// stream sends the body while the response is read, as either may wait for the other.
func (r *Response) stream(req *http.Request) {
	defer close(r.sent)
	var body io.Reader = req.Body
	if r.headIsOpen {
		socket := r.conn.socket
		body = judgeOpening(body, func(isRequest bool) { _, _ = io.WriteString(socket, headEnd(isRequest)) })
	}
	err := writeBody(bufio.NewWriter(r.conn.socket), req, body)
	r.bodySent.Store(err == nil)
	if errors.Is(err, errBodyCut) {
		r.hangUp() // or the server would wait for the rest
	}
}

// writeFields writes a head but for its end. It trusts the request's fields, which net/http's server has validated.
func writeFields(w *bytes.Buffer, req *http.Request) {
	target := req.RequestURI
	if !strings.HasPrefix(target, "/") {
		target = req.URL.RequestURI()
	}
	writeStrings(w, req.Method, " ", target, " HTTP/1.1\r\nHost: ", req.Host, "\r\n")
	for name, values := range req.Header {
		if name != "Content-Length" && name != "Host" { // HTTP/2 leaves a host field among the others
			for _, value := range values {
				writeStrings(w, name, ": ", value, "\r\n")
			}
		}
	}
	switch {
	case req.ContentLength < 0:
		writeStrings(w, "Transfer-Encoding: chunked\r\n")
		for name := range req.Trailer {
			writeStrings(w, "Trailer: ", name, "\r\n")
		}
	case req.ContentLength > 0 || req.Method != http.MethodGet && req.Method != http.MethodHead:
		writeStrings(w, "Content-Length: ", strconv.FormatInt(req.ContentLength, 10), "\r\n")
	}
}

func headEnd(isLast bool) string {
	if isLast {
		return "Connection: close\r\n\r\n"
	}
	return "\r\n"
}

func writeStrings(w io.StringWriter, parts ...string) {
	for _, part := range parts {
		_, _ = w.WriteString(part)
	}
}

var errBodyCut = errors.New("request body cut short")

func writeBody(w *bufio.Writer, req *http.Request, from io.Reader) error {
	var body io.Writer = w
	if req.ContentLength < 0 {
		body = httputil.NewChunkedWriter(w)
	}
	buffer := smallBuffers.Get().(*[smallReadBytes]byte)
	defer smallBuffers.Put(buffer)
	for {
		n, err := from.Read(buffer[:])
		_, _ = body.Write(buffer[:n])
		if err == io.EOF {
			break
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errBodyCut, err)
		}
		if err := w.Flush(); err != nil {
			return err
		}
	}
	if req.ContentLength < 0 {
		writeStrings(w, "0\r\n")
		_ = req.Trailer.Write(w)
		writeStrings(w, "\r\n")
	}
	return w.Flush()
}
