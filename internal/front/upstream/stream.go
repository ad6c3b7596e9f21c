package upstream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"tidewell/internal/duplex"
)

// Stream is one side of an upgraded connection.
type Stream = duplex.Stream

// Gated returns socket with the gate on everything that is read from it.
func Gated(ctx context.Context, socket net.Conn, gate Gate) Stream {
	return Stream{Conn: socket, Reader: &gatedReader{from: socket, ctx: ctx, gate: gate}}
}

// Splice is duplex.Splice for a server that may be Gated.
func Splice(ctx context.Context, client, server Stream) {
	defer releaseGate(server)
	duplex.Splice(ctx, client, server)
}

// SpliceSession is the same for duplex.SpliceSession.
func SpliceSession(ctx context.Context, caller, server Stream) {
	defer releaseGate(server)
	duplex.SpliceSession(ctx, caller, server)
}

func releaseGate(server Stream) {
	if gated, ok := server.Reader.(*gatedReader); ok {
		gated.release()
	}
}

// Switch answers 101 with the header that is set on w, and returns the client's connection.
func Switch(w http.ResponseWriter) (Stream, error) {
	socket, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return Stream{}, fmt.Errorf("switch protocols: %w", err)
	}
	writeStrings(buffered.Writer, "HTTP/1.1 101 Switching Protocols\r\n")
	_ = w.Header().Write(buffered)
	writeStrings(buffered.Writer, "\r\n")
	if err := errors.Join(socket.SetDeadline(time.Time{}), buffered.Flush()); err != nil {
		_ = socket.Close()
		return Stream{}, fmt.Errorf("switch protocols: %w", err)
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	return Stream{Conn: socket, Reader: io.MultiReader(bytes.NewReader(early), socket)}, nil
}
