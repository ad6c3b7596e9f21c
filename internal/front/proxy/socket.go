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
)

type socketKey struct{}

// socket is the connection that a request came on.
type socket struct {
	conn net.Conn
	raw  syscall.RawConn // nil unless the kernel has it
	seed maphash.Seed    // sets its callers apart from those of all others
	used atomic.Bool     // it has brought a request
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
