// Package duplex joins two-way connections, so that an end stays an end and a failure stays a failure.
package duplex

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"tidewell/internal/wait"
)

const (
	firstPieceBytes = 8 << 10
	// orphanTime is how long a session outlasts the failure of its caller, whose last words may be under way.
	orphanTime = 2 * time.Second
)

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

// Splicer joins connections.
type Splicer struct {
	// PieceBytes is how much is read at once from a side that has much to say.
	PieceBytes int
	// Patient lets one side be silent for longer than HalfOpenTime after the other's clean end.
	Patient bool
	// session makes the first side a caller, without whom the other has nothing to do.
	session bool
}

// Splice joins a client and its server.
func Splice(ctx context.Context, client, server Stream) {
	Splicer{PieceBytes: 32 << 10}.Splice(ctx, client, server)
}

// SpliceSession is Splice for work that must end with its caller, such as a command. Once the caller has failed,
// the server gets a reset within seconds, even if it has yet to take some of the caller's bytes.
func SpliceSession(ctx context.Context, caller, server Stream) {
	Splicer{PieceBytes: 32 << 10, session: true}.Splice(ctx, caller, server)
}

// Splice copies both ways until both have ended, or either fails, or ctx ends, and closes both. Each side learns of
// the other's end and may go on sending. When one fails, the other gets what had come from it, and then a reset.
func (s Splicer) Splice(ctx context.Context, one, other Stream) {
	a, b := &side{Stream: one}, &side{Stream: other}
	ResetOnClose(a, true)
	ResetOnClose(b, true)
	dropBoth := func() { Drop(a); Drop(b) }
	defer context.AfterFunc(ctx, dropBoth)()
	var directions, helpers sync.WaitGroup
	open, shut := context.WithCancel(ctx)
	noteFailure := func(failed *side) {
		if s.session && failed == a {
			helpers.Go(func() {
				if wait.For(open, orphanTime) {
					dropBoth()
				}
			})
		}
	}
	carry := func(to, from *side) {
		switch err := s.pour(to, from); {
		case err == nil:
			if !s.Patient {
				to.boundReads()
			}
		case errors.Is(err, errNotTaken):
			noteFailure(to)
			// The other direction still has the last words of the side that closed. Their reader must not be stuck in a write.
			to.boundReads()
			from.boundWrites()
			helpers.Go(func() { from.followReader(open) })
			helpers.Go(func() { _, _ = io.Copy(io.Discard, from) })
		case errors.Is(err, errStalled) && to.writesBounded.Load(): // and not by the few seconds that TLS gives its farewell
			dropBoth()
		case errors.Is(err, os.ErrDeadlineExceeded) && from.readsBounded.Load(): // the silent side may be busy reading
			AwaitDelivery(to)
			Drop(to)
		default:
			if !errors.Is(err, errStalled) {
				noteFailure(from)
			}
			AwaitDelivery(to)
			dropBoth()
		}
	}
	directions.Go(func() { carry(b, a) })
	carry(a, b)
	directions.Wait()
	for _, survivor := range []*side{a, b} {
		if survivor.hasLastWordsAhead() {
			AwaitDelivery(survivor)
		}
	}
	dropBoth()
	shut()
	helpers.Wait()
}

// pour copies one direction, and passes its end on.
func (s Splicer) pour(to, from *side) error {
	piece := make([]byte, firstPieceBytes)
	for {
		n, err := from.Read(piece)
		if n > 0 {
			if err := to.send(func() error { _, err := to.Write(piece[:n]); return err }); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			ResetOnClose(to, false)
			return to.send(to.CloseWrite)
		} else if err != nil {
			return err
		} else if n == len(piece) && n < s.PieceBytes {
			piece = make([]byte, s.PieceBytes)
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
