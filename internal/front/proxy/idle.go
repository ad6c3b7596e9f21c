package proxy

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// firstRequestTime is how long a new connection is safe from being closed as idle.
const firstRequestTime = 2 * time.Second

// visitors knows the clients' connections. If there is no room for all
// the idle ones, the app that has most of them loses its oldest.
type visitors struct {
	room     func() int
	sockets  sync.Map // net.Conn -> *socket
	idle     atomic.Int64
	thinning atomic.Bool
}

// idleness is what visitors keeps for each connection.
type idleness struct {
	sync.Mutex              // held to change since or dismissed
	since      atomic.Int64 // Unix nanoseconds, or 0 while it is not counted as idle
	dismissed  bool
	app        atomic.Value // the name in its last request
}

// arrive is a server's ConnContext.
func (v *visitors) arrive(ctx context.Context, conn net.Conn) context.Context {
	ctx = noteSocket(ctx, conn)
	v.sockets.Store(conn, ctx.Value(socketKey{}))
	v.makeRoom()
	return ctx
}

// makeRoom follows each new connection, also another node's.
func (v *visitors) makeRoom() {
	if int(v.idle.Load()) > v.room() && !v.thinning.Swap(true) {
		go func() {
			defer v.thinning.Store(false)
			for room := v.room(); int(v.idle.Load()) > room; room = v.room() {
				v.thin(room * 15 / 16)
			}
		}()
	}
}

// noteState is a server's ConnState. A connection is idle once net/http has written all of a response.
func (v *visitors) noteState(conn net.Conn, state http.ConnState) {
	if client := clientConnOf(conn); client != nil && state == http.StateIdle {
		client.isEnded.Store(false)
	}
	s, known := v.sockets.Load(conn)
	if !known {
		return
	}
	if state == http.StateClosed || state == http.StateHijacked {
		v.sockets.Delete(conn)
	}
	v.setIdle(s.(*socket), state == http.StateNew || state == http.StateIdle)
}

func (v *visitors) setIdle(s *socket, idle bool) {
	s.idleness.Lock()
	defer s.idleness.Unlock()
	if s.idleness.dismissed {
		s.idleness.dismissed = false
		_ = s.conn.SetReadDeadline(time.Time{})
	}
	if idle && s.idleness.since.Swap(time.Now().UnixNano()) == 0 {
		v.idle.Add(1)
	} else if !idle && s.idleness.since.Swap(0) != 0 {
		v.idle.Add(-1)
	}
}

// dismiss has the server close a connection as it does any that has idled for too long, unless a request has come since.
func (v *visitors) dismiss(s *socket, since int64) {
	s.idleness.Lock()
	defer s.idleness.Unlock()
	if !s.idleness.since.CompareAndSwap(since, 0) {
		return
	}
	v.idle.Add(-1)
	deadline := time.Now()
	if !s.used.Load() {
		deadline = time.Unix(0, since).Add(firstRequestTime)
	}
	s.idleness.dismissed = true
	_ = s.conn.SetReadDeadline(deadline)
}

// thin closes idle connections until so many are left.
func (v *visitors) thin(keep int) {
	type idler struct {
		*socket
		since int64
		rank  int // among its app's, newest first
	}
	var idlers []idler
	for _, value := range v.sockets.Range {
		s := value.(*socket)
		if since := s.idleness.since.Load(); since != 0 {
			idlers = append(idlers, idler{socket: s, since: since})
		}
	}
	slices.SortFunc(idlers, func(a, b idler) int { return cmp.Compare(b.since, a.since) })
	counts := map[any]int{}
	for i := range idlers {
		name := idlers[i].idleness.app.Load()
		counts[name]++
		idlers[i].rank = counts[name]
	}
	slices.SortStableFunc(idlers, func(a, b idler) int { return cmp.Compare(a.rank, b.rank) })
	for _, s := range idlers[min(keep, len(idlers)):] {
		v.dismiss(s.socket, s.since)
	}
}
