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
)

// Stream is a two-way connection whose incoming bytes are read through a Reader
// of its own, such as a buffer that may already hold some.
type Stream struct {
	net.Conn
	Reader io.Reader
}

func (s Stream) Read(p []byte) (int, error) { return s.Reader.Read(p) }

// Gated returns socket with the gate on everything that is read from it.
func Gated(ctx context.Context, socket net.Conn, gate Gate) Stream {
	return Stream{Conn: socket, Reader: &gatedReader{from: socket, ctx: ctx, gate: gate}}
}

// halfOpenTime bounds the wait for a server that ignores the end of its input, and
// so would keep its stack awake for a client that has left.
const halfOpenTime = time.Minute

// Splice copies both ways until the server's side ends, the client's side fails
// or ctx ends, and closes both. A client that only stops sending still gets its replies.
func Splice(ctx context.Context, client, server Stream) {
	closeBoth := func() { _, _ = client.Close(), server.Close() }
	defer context.AfterFunc(ctx, closeBoth)()
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		if _, err := io.Copy(server, client); err != nil || server.CloseWrite() != nil {
			_ = server.Close()
		}
		_ = server.SetReadDeadline(time.Now().Add(halfOpenTime))
	}()
	_, _ = io.Copy(client, server)
	closeBoth()
	if gated, ok := server.Reader.(*gatedReader); ok {
		gated.release()
	}
	<-sent
}

// CloseWrite tells the other end that no more bytes will come, and leaves it able to reply.
func (s Stream) CloseWrite() error {
	if half, ok := s.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return s.Close()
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
