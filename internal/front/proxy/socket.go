package proxy

import (
	"context"
	"hash/maphash"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/duplex"
	"tidewell/internal/wait"
)

// socketPoll is how often the socket of a long request is looked at.
const socketPoll = time.Second

type socketKey struct{}

// socket is the connection that a request came on.
type socket struct {
	conn  net.Conn
	raw   syscall.RawConn           // nil unless the kernel has it
	seed  maphash.Seed              // sets its callers apart from those of all others
	used  atomic.Bool               // it has brought a request
	freed atomic.Pointer[time.Time] // when its last HTTP/1 exchange ended

	idleness idleness
}

// noteSocket is a server's ConnContext.
func noteSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, &socket{conn: conn, raw: duplex.KernelSocket(conn), seed: maphash.MakeSeed()})
}

func socketOf(r *http.Request) *socket {
	if s, ok := r.Context().Value(socketKey{}).(*socket); ok {
		return s
	}
	return new(socket)
}

// tcpInfo returns zeros for a connection that has been closed.
func tcpInfo(r *http.Request) (state uint8, sinceData time.Duration) {
	if raw := socketOf(r).raw; raw != nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				state, sinceData = info.State, time.Duration(info.Last_data_recv)*time.Millisecond
			}
		})
	}
	return state, sinceData
}

func isWritable(state uint8) bool {
	return state == unix.BPF_TCP_ESTABLISHED || state == unix.BPF_TCP_CLOSE_WAIT
}

// pollSocket tells look the state of a request's socket, until it returns false or ctx ends.
// net/http does not watch a connection that has sent more, or whose body is not being read.
func pollSocket(ctx context.Context, r *http.Request, look func(state uint8) bool) (stop func() bool) {
	return time.AfterFunc(socketPoll, func() {
		for socketOf(r).raw != nil {
			if state, _ := tcpInfo(r); !look(state) || !wait.For(ctx, socketPoll) {
				return
			}
		}
	}).Stop
}
