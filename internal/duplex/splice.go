// Package duplex joins two-way connections, so that an end stays an end and a failure stays a failure.
package duplex

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const pieceBytes = 32 << 10

// Stream is a two-way connection whose incoming bytes are read through a Reader
// of its own, such as a buffer that may already hold some.
type Stream struct {
	net.Conn
	Reader io.Reader
}

func (s Stream) Read(p []byte) (int, error) { return s.Reader.Read(p) }

// NetConn returns the connection underneath.
func (s Stream) NetConn() net.Conn { return s.Conn }

// HalfOpenTime bounds the silence of one side after the other has ended, which
// would otherwise keep a stack awake for a client that has left.
const HalfOpenTime = time.Minute

// Splice copies both ways until both have ended, or either fails, or ctx ends, and closes both. Each side learns of
// the other's end and may go on sending. When one fails, the other gets what had come from it, and then a reset.
func Splice(ctx context.Context, clientStream, serverStream Stream) {
	client, server := &side{Stream: clientStream}, &side{Stream: serverStream}
	ResetOnClose(client, true)
	ResetOnClose(server, true)
	dropBoth := func() { Drop(client); Drop(server) }
	defer context.AfterFunc(ctx, dropBoth)()
	var halfOpen atomic.Bool
	ended := func(to *side, err error) {
		if err != nil {
			awaitDelivery(to)
			dropBoth()
		}
		halfOpen.Store(true)
		_ = to.SetReadDeadline(time.Now().Add(HalfOpenTime))
	}
	var directions sync.WaitGroup
	directions.Go(func() {
		err := pour(server, client, &halfOpen)
		if errors.Is(err, errNotTaken) {
			// The server has closed. Its last words may still be on their way, and a close with bytes unread would lose them.
			_ = client.SetReadDeadline(time.Now().Add(HalfOpenTime))
			_, err = io.Copy(io.Discard, client)
		}
		ended(server, err)
	})
	if err := pour(client, server, &halfOpen); errors.Is(err, errNotTaken) {
		dropBoth()
	} else {
		ended(client, err)
	}
	directions.Wait()
	dropBoth()
}

// pour copies one direction, and passes its end on.
func pour(to, from *side, halfOpen *atomic.Bool) error {
	buffer := make([]byte, pieceBytes)
	for {
		if halfOpen.Load() {
			_ = from.SetReadDeadline(time.Now().Add(HalfOpenTime))
		}
		n, err := from.Read(buffer)
		if n > 0 {
			if err := to.send(func() error { _, err := to.Write(buffer[:n]); return err }); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			ResetOnClose(to, false)
			return to.send(to.CloseWrite)
		} else if err != nil {
			return err
		}
	}
}

// CloseWrite tells the other end that no more bytes will come, and leaves it able to reply.
func (s Stream) CloseWrite() error {
	if half, ok := s.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return s.Close()
}
