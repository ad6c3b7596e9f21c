package proxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"tidewell/internal/duplex"
	"tidewell/internal/wait"
)

// farewell answers whatever an entry may yet send on a stream. After a bare close it could not tell whether the app had got that.
const farewell = "HTTP/1.1 503 Service Unavailable\r\n" + ErrorHeader + ": " + string(misdirected) + "\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"

// stopPoll is how often a node that stops looks whether its connections have ended.
const stopPoll = 10 * time.Millisecond

type streamState int

const (
	awaitsRequest streamState = iota
	serves
	parts // it gets the farewell, so it must serve nothing more
)

// entries knows the streams that other nodes' proxies have opened to this one.
type entries struct {
	mu       sync.Mutex
	streams  map[net.Conn]streamState
	stopping bool
}

// noteState is a server's ConnState.
func (e *entries) noteState(conn net.Conn, state http.ConnState) {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch state {
	case http.StateActive: // begin decides
	case http.StateClosed, http.StateHijacked:
		delete(e.streams, conn)
	case http.StateNew, http.StateIdle:
		if e.streams[conn] = awaitsRequest; e.stopping {
			e.part(conn)
		}
	}
}

// begin reports whether a request that has been read may be served.
func (e *entries) begin(conn net.Conn) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.streams[conn] == parts {
		return false
	}
	e.streams[conn] = serves
	return true
}

// part needs mu. The write can block behind the last response, which the entry would give up if this node exited before it had it all.
func (e *entries) part(conn net.Conn) {
	e.streams[conn] = parts
	go func() {
		_, _ = io.WriteString(conn, farewell)
		duplex.AwaitDelivery(conn)
		_ = conn.Close()
	}()
}

// stop ends each stream between two requests, later ones too, and waits until there is none.
func (e *entries) stop(ctx context.Context) error {
	for e.partIdle() > 0 {
		if !wait.For(ctx, stopPoll) {
			return ctx.Err()
		}
	}
	return nil
}

func (e *entries) partIdle() (open int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stopping = true
	for conn, state := range e.streams {
		if state == awaitsRequest {
			e.part(conn)
		}
	}
	return len(e.streams)
}
