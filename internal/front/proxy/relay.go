package proxy

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"tidewell/internal/duplex"
	"tidewell/internal/front/upstream"
)

// ending is what an HTTP/1 response still lacks after its body. The server adds it only when the handler returns.
type ending int

const (
	nothing ending = iota
	lastChunk
	closing // HTTP/1.0 has no chunks
)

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
	x.client.willAnswer(resp.StatusCode, isEventStream(resp.Response))
	if x.tally.status = resp.StatusCode; isStream(resp.Response) {
		x.tally.stream = x.age()
	}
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
			server := resp.Upgraded()
			client.Reader, server.Reader = countedReader{client.Reader, x.tally.addIn}, countedReader{server.Reader, x.tally.addOut}
			upstream.Splice(ctx, client, server)
		}
		return nil
	}
	accepted := resp.StatusCode < http.StatusMultipleChoices
	if x.forEntry || !accepted {
		x.closeIfBodyUnread()
	}
	x.w.WriteHeader(resp.StatusCode)
	x.relayBody(resp)
	// An HTTP/2 client stops sending at such a status, and its response cannot end before the handler does.
	if accepted || x.r.ProtoMajor == 1 {
		x.followUpload(context.WithoutCancel(ctx), resp.Sent(), resp.IsDeserted)
	}
	if x.forEntry && x.isUploading() {
		x.tellEntryOfDesertion()
	}
	return nil
}

// tellEntryOfDesertion ends this side of the stream, since the app takes no more of the body.
func (x *exchange) tellEntryOfDesertion() {
	_ = http.NewResponseController(x.w).Flush()
	x.endResponse()
	_ = duplex.Stream{Conn: socketOf(x.r).conn}.CloseWrite()
}

// relayBody passes the body and the trailer on, or ends the handler.
func (x *exchange) relayBody(resp *upstream.Response) {
	conn, control := socketOf(x.r).conn, http.NewResponseController(x.w)
	x.output.to, x.output.tally = x.w, &x.tally
	flush := func() { x.output.move(func() { _ = control.Flush() }) }
	lacks := endingOf(x.r, resp.Response)
	if lacks == closing {
		duplex.ResetOnClose(conn, true) // from the start, since this node may be killed
	}
	if err := resp.CopyTo(&x.output, flush); err != nil {
		flush()
		x.hangUp()
		panic(http.ErrAbortHandler) // the only way that net/http offers to reset an HTTP/2 stream
	}
	if lacks == closing {
		flush()
		duplex.ResetOnClose(conn, false)
	}
	x.lacks = lacks
	if len(resp.Trailer) > 0 {
		flush() // or the server gives a short body a Content-Length, which leaves no place for a trailer
		x.trailer = passedTrailer(resp.Trailer, resp.Header["Connection"])
		for name, values := range x.trailer {
			delete(x.w.Header(), name) // or the server repeats a header field of that name
			x.w.Header()[http.TrailerPrefix+name] = values
		}
	}
}

func endingOf(r *http.Request, resp *http.Response) ending {
	switch {
	case r.ProtoMajor != 1 || resp.Body == http.NoBody || resp.ContentLength >= 0:
		return nothing
	case r.ProtoAtLeast(1, 1):
		return lastChunk
	}
	return closing
}

// endResponse ends a flushed response while the handler goes on with the upload. The server
// would end it a second time. Only a client's connection can leave that out; any other is closed by finish.
func (x *exchange) endResponse() {
	conn, lacks := socketOf(x.r).conn, x.lacks
	x.lacks = nothing
	switch lacks {
	case nothing:
		return
	case lastChunk:
		last := bytes.NewBufferString("0\r\n")
		_ = x.trailer.Write(last)
		_, _ = conn.Write(append(last.Bytes(), "\r\n"...))
		if client := clientConnOf(conn); client != nil {
			client.isEnded.Store(true)
			return
		}
	case closing:
		_ = duplex.Stream{Conn: conn}.CloseWrite()
	}
	x.endedEarly = true
}

// hangUp closes an HTTP/1 connection at once. The server would first wait for the rest of the request's body.
func (x *exchange) hangUp() {
	if x.r.ProtoMajor == 1 {
		duplex.Drop(socketOf(x.r).conn)
	}
}

// finish must run before the handler returns.
func (x *exchange) finish() {
	x.releaseBody()
	if x.endedEarly {
		x.hangUp()
	}
	if x.r.ProtoMajor == 1 {
		socketOf(x.r).freed.Store(new(time.Now()))
	}
}
