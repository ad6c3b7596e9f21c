package proxy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/front/upstream"
	"tidewell/internal/wait"
)

// maxHeldBodyBytes is the largest body that is read before the request is sent. It
// then goes in one write.
const maxHeldBodyBytes = 32 << 10

// uploadPause is how long a body stands still before its client is taken to wait for the end of its response.
const uploadPause = 250 * time.Millisecond

// streamedBody lends the server's reader to the goroutine that sends the body on. The
// reader shares its buffer with the connection, so the handler must take it back before it returns.
type streamedBody struct {
	atEnd     func()
	tally     *tally
	ended     atomic.Bool
	cut       atomic.Bool               // by its sender
	waitingAt atomic.Pointer[time.Time] // when the read that is under way began
	movedAt   atomic.Pointer[time.Time] // when a read last ended
	waited    atomic.Int64              // in all reads, as a time.Duration

	mu   sync.Mutex    // held during a read
	from io.ReadCloser // nil once taken back
}

func (b *streamedBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.from == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	began := time.Now()
	b.waitingAt.Store(&began)
	defer b.waitingAt.Store(nil)
	n, err := b.from.Read(p)
	b.tally.addIn(n)
	now := time.Now()
	b.movedAt.Store(&now)
	b.waited.Add(int64(now.Sub(began)))
	if err == io.EOF && !b.ended.Swap(true) {
		b.atEnd()
	} else if err != nil && err != io.EOF {
		b.cut.Store(true)
	}
	return n, err
}

func (b *streamedBody) Close() error { return nil }

// silence returns how long the client has kept a read waiting.
func (b *streamedBody) silence() time.Duration {
	if since := b.waitingAt.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// wasSlow reports whether the client has kept the body waiting.
func (b *streamedBody) wasSlow() bool {
	return time.Duration(b.waited.Load())+b.silence() >= uploadPause
}

// isStill reports whether the body has not moved for that long, be it for the client or for the app.
func (b *streamedBody) isStill(pause time.Duration) bool {
	at := b.movedAt.Load()
	return at != nil && time.Since(*at) >= pause || b.silence() >= pause
}

// takeBack waits for the read that is under way, and makes later ones fail.
func (b *streamedBody) takeBack() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.from = nil
}

// takeBody makes x.r a copy of the request whose body is ready to be sent. Unless it fails, call releaseBody.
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
		// A connection cannot change its protocol in the middle of a body.
		delete(r.Header, "Upgrade")
		delete(r.Header, "Connection")
		// The server's has the announced names now, and all fields once the body has ended.
		copied.Trailer = passedTrailer(r.Trailer, x.connection)
		x.streamed = &streamedBody{from: r.Body, tally: &x.tally, atEnd: func() { maps.Copy(copied.Trailer, passedTrailer(r.Trailer, x.connection)) }}
		x.r.Body = x.streamed
		return nil
	}
	_ = control.SetReadDeadline(x.began.Add(slowClientTime))
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return fmt.Errorf("read request body: %w", err)
	}
	_ = control.SetReadDeadline(time.Time{})
	x.upload = time.Since(x.began)
	x.tally.addIn(len(body))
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

func (x *exchange) canRewind() bool { return x.streamed == nil || !x.bodySpent }

func (x *exchange) isUploading() bool { return x.streamed != nil && !x.streamed.ended.Load() }

// closeIfBodyUnread tells a client that is still sending that it may stop, and an entry not to keep its stream.
func (x *exchange) closeIfBodyUnread() {
	if x.isUploading() && x.r.ProtoMajor == 1 {
		x.w.Header().Set("Connection", "close")
	}
}

// followUpload runs after the response's last byte, until done is closed or the client has been silent for too long.
// Only a write would show that nobody reads the rest, so isDeserted is asked while there is nothing to write.
func (x *exchange) followUpload(ctx context.Context, done <-chan struct{}, isDeserted func() bool) {
	if wait.Closed(done) {
		return
	}
	_ = http.NewResponseController(x.w).Flush()
	look := time.NewTicker(uploadPause / 2)
	defer look.Stop()
	for x.streamed.silence() < slowClientTime {
		if x.streamed.isStill(uploadPause) {
			x.endResponse()
		}
		if x.streamed.silence() >= uploadPause && isDeserted() {
			return
		}
		select {
		case <-done:
			return
		case <-ctx.Done():
			return
		case <-look.C:
		}
	}
}

// releaseBody takes the body back. An HTTP/1 client may read nothing until it has sent all of it, and
// a close with bytes unread would reset the connection. So the rest is read and dropped, for a while.
func (x *exchange) releaseBody() {
	if x.streamed == nil {
		return
	}
	defer x.streamed.takeBack()
	if !x.isUploading() {
		return
	}
	if x.r.ProtoMajor != 1 {
		_ = x.streamed.from.Close() // it ends a read that is under way
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), slowClientTime)
	defer cancel()
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		_, _ = io.Copy(io.Discard, x.streamed)
	}()
	x.followUpload(ctx, dropped, func() bool { return false })
	if x.isUploading() { // the server would wait for the rest, or take it for the next request
		x.endResponse()
		x.hangUp()
	}
}
