package upstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Gate returns nil once everything that was read before the call may be passed on.
type Gate func(context.Context) error

// Each read costs a round of the gate, so a reader that fills a small buffer moves
// to a large one. While it waits for the gate the server fills the socket again.
const (
	smallReadBytes = 32 << 10
	largeReadBytes = 1 << 20
	// maxLargeBuffers bounds what slow clients of large responses can hold, on one node.
	maxLargeBuffers = 64
)

var (
	smallBuffers = sync.Pool{New: func() any { return new([smallReadBytes]byte) }}
	largeBuffers = sync.Pool{New: func() any { return new([largeReadBytes]byte) }}
	largeInUse   = semaphore.NewWeighted(maxLargeBuffers)
)

// gatedReader hands out bytes, and the end of the stream, only after the gate has
// passed them. Its buffer goes back to a pool whenever it is empty.
type gatedReader struct {
	from   io.Reader
	ctx    context.Context
	gate   Gate   // nil when the server has gated its output itself
	onWait func() // if set, runs before each read that may block

	passed  []byte // the unread part of buffer
	buffer  []byte
	flowing bool  // the last read was of a small buffer's size or more
	err     error // final, and due once passed is empty
}

func (g *gatedReader) Read(p []byte) (int, error) {
	if len(g.passed) == 0 && g.err == nil {
		g.fill()
	}
	n := copy(p, g.passed)
	if g.passed = g.passed[n:]; len(g.passed) == 0 {
		g.release()
	}
	if n > 0 {
		return n, nil
	}
	return 0, g.err
}

// writeTo writes the next count bytes to w, straight from the buffer.
func (g *gatedReader) writeTo(w io.Writer, count int64) error {
	for count > 0 {
		if len(g.passed) == 0 && g.err != nil {
			return fmt.Errorf("%d bytes of the body are missing: %w", count, g.err)
		} else if len(g.passed) == 0 {
			g.fill()
		}
		n, err := w.Write(g.passed[:min(count, int64(len(g.passed)))])
		if g.passed, count = g.passed[n:], count-int64(n); len(g.passed) == 0 {
			g.release()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *gatedReader) fill() {
	if g.onWait != nil {
		g.onWait()
	}
	if g.flowing && largeInUse.TryAcquire(1) {
		g.buffer = largeBuffers.Get().(*[largeReadBytes]byte)[:]
	} else {
		g.buffer = smallBuffers.Get().(*[smallReadBytes]byte)[:]
	}
	n, err := g.from.Read(g.buffer)
	if g.gate != nil && (n > 0 || errors.Is(err, io.EOF)) {
		if refusal := g.gate(g.ctx); refusal != nil {
			n, err = 0, fmt.Errorf("confirm ownership: %w", refusal)
		}
	}
	g.passed, g.err, g.flowing = g.buffer[:n], err, n >= smallReadBytes
}

func (g *gatedReader) release() {
	switch len(g.buffer) {
	case smallReadBytes:
		smallBuffers.Put((*[smallReadBytes]byte)(g.buffer))
	case largeReadBytes:
		largeBuffers.Put((*[largeReadBytes]byte)(g.buffer))
		largeInUse.Release(1)
	}
	g.buffer, g.passed = nil, nil
}
