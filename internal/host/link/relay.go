package link

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/duplex"
)

const (
	// settleTimeout bounds the wait for the kernel to stop moving a relay's bytes from queue to queue.
	settleTimeout = 250 * time.Millisecond
	// relayBufferBytes keeps a relay's queues a small part of maxSavedBytes. The kernel doubles it.
	relayBufferBytes = 64 << 10
)

// relay carries a connection that reached a part's port before the part had
// booted and could listen itself. The kernel cannot move a connection to another
// listener, so bytes are copied until the next Save joins the two outer ends.
type relay struct {
	sides [2]*net.TCPConn // towards the client, and towards the server
	// still is shared by the two directions, for one system call at a time. A Save holds it alone.
	still  sync.RWMutex
	pieces [2][]byte // read from each side, and not yet written to the other
}

// Forward connects the connections that Reset kept to a part that now accepts.
func (t *Table) Forward(part app.Part) {
	for _, fd := range t.takeWaiting(part) {
		r, err := t.newRelay(fd)
		if err != nil {
			continue // the client has its reset
		}
		t.mu.Lock()
		if t.relays[r] = true; t.closed {
			r.abort()
		}
		t.mu.Unlock()
		go func() {
			r.run()
			t.mu.Lock()
			defer t.mu.Unlock()
			delete(t.relays, r)
		}()
	}
}

// newRelay takes over an accepted socket and dials the address that it came in on.
func (t *Table) newRelay(accepted int) (*relay, error) {
	client, err := toConn(accepted)
	if err != nil {
		return nil, err
	}
	address := client.LocalAddr().(*net.TCPAddr).AddrPort()
	var server net.Conn
	// With a literal address the dial stays on this thread.
	err = t.options.InNet(func() (err error) {
		server, err = net.DialTimeout("tcp", address.String(), 5*time.Second)
		return err
	})
	if err != nil {
		resetConn(client)
		return nil, err
	}
	r := &relay{sides: [2]*net.TCPConn{client, server.(*net.TCPConn)}}
	for _, side := range r.sides {
		if err := errors.Join(side.SetReadBuffer(relayBufferBytes), side.SetWriteBuffer(relayBufferBytes)); err != nil {
			r.abort()
			return nil, err
		}
	}
	return r, nil
}

func toConn(fd int) (*net.TCPConn, error) {
	f := os.NewFile(uintptr(fd), "link")
	defer f.Close()
	conn, err := net.FileConn(f)
	if err != nil {
		disconnect(fd)
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

func resetConn(c *net.TCPConn) {
	_ = c.SetLinger(0) // fails only if it is closed already
	c.Close()
}

func (r *relay) abort() {
	resetConn(r.sides[0])
	resetConn(r.sides[1])
}

func (r *relay) run() {
	stream := func(i int) duplex.Stream {
		side := relaySide{r.sides[i], r, i}
		return duplex.Stream{Conn: side, Reader: side}
	}
	duplex.Splicer{PieceBytes: 32 << 10, Patient: true}.Splice(context.Background(), stream(0), stream(1))
}

// relaySide reads and writes so that, whenever the relay stands still, each byte is in either a queue or a piece.
type relaySide struct {
	*net.TCPConn
	relay *relay
	index int
}

func (s relaySide) Read(buffer []byte) (n int, err error) {
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = s.relay.step(raw.Read, func(fd int) (err error) {
		n, err = unix.Read(fd, buffer)
		n = max(n, 0)
		s.relay.pieces[s.index] = buffer[:n]
		return os.NewSyscallError("read", err)
	})
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s relaySide) Write(piece []byte) (done int, err error) {
	raw, err := s.SyscallConn()
	for err == nil && done < len(piece) {
		err = s.relay.step(raw.Write, func(fd int) error {
			n, err := unix.Write(fd, piece[done:])
			done += max(n, 0)
			s.relay.pieces[1-s.index] = piece[done:]
			return os.NewSyscallError("write", err)
		})
	}
	return done, err
}

// step makes a call that does not block, once its socket is ready and the relay may move.
func (r *relay) step(whenReady func(func(uintptr) bool) error, call func(fd int) error) (result error) {
	err := whenReady(func(fd uintptr) bool {
		r.still.RLock()
		defer r.still.RUnlock()
		for result = unix.EINTR; errors.Is(result, unix.EINTR); {
			result = call(int(fd))
		}
		return !errors.Is(result, unix.EAGAIN)
	})
	return cmp.Or(err, result)
}

// relayedEnd is an outer end of a relay.
type relayedEnd struct {
	peer   int    // the other outer end, as an index into the views
	unread []byte // all that the peer has written and this end has not read
}

// relayedPairs returns the outer ends of each relay, by their indexes into views. It is called with t.mu held.
func (t *Table) relayedPairs(views []view, byRoute map[route]int) (map[int]relayedEnd, error) {
	pairs := map[int]relayedEnd{}
	for r := range t.relays {
		client, hasClient := byRoute[outerRoute(r.sides[0])]
		server, hasServer := byRoute[outerRoute(r.sides[1])]
		if !hasClient || !hasServer {
			continue
		}
		var sent [2][]byte
		err := r.withSockets(func(inner [2]int) (err error) {
			for deadline := time.Now().Add(settleTimeout); ; time.Sleep(time.Millisecond) {
				late := time.Now().After(deadline)
				if sent, err = r.inFlight([2]int{views[client].fd, views[server].fd}, inner); late || !errors.Is(err, errMoving) {
					return err
				}
			}
		})
		if err == nil {
			pairs[client], pairs[server] = relayedEnd{server, sent[1]}, relayedEnd{client, sent[0]}
		} else if !errors.Is(err, net.ErrClosed) {
			return nil, err
		}
	}
	return pairs, nil
}

func outerRoute(side *net.TCPConn) route {
	return routeOf(side.RemoteAddr().(*net.TCPAddr).AddrPort(), side.LocalAddr().(*net.TCPAddr).AddrPort())
}

func (r *relay) withSockets(fn func([2]int) error) (result error) {
	first, err := r.sides[0].SyscallConn()
	if err != nil {
		return err
	}
	second, err := r.sides[1].SyscallConn()
	if err != nil {
		return err
	}
	var inner error
	outer := first.Control(func(a uintptr) {
		inner = second.Control(func(b uintptr) { result = fn([2]int{int(a), int(b)}) })
	})
	return errors.Join(result, inner, outer)
}

// inFlight returns what each outer end has written and the other has not read, or net.ErrClosed if the relay is closing.
// The relay stands still meanwhile, also because a write to a socket in repair mode would land in the wrong queue.
func (r *relay) inFlight(outer, inner [2]int) (sent [2][]byte, err error) {
	r.still.Lock()
	defer r.still.Unlock()
	for _, fd := range inner {
		switch info, err := tcpInfo(fd); {
		case err != nil:
			return sent, err
		case info.State == unix.BPF_TCP_ESTABLISHED:
		case len(r.pieces[0])+len(r.pieces[1]) > 0:
			return sent, errMoving
		default:
			return sent, net.ErrClosed
		}
	}
	for from := range sent {
		arriving, err := inFlight(outer[from], inner[from])
		if err != nil {
			return sent, err
		}
		leaving, err := inFlight(inner[1-from], outer[1-from])
		if err != nil {
			return sent, err
		}
		sent[from] = slices.Concat(leaving, r.pieces[from], arriving)
	}
	return sent, nil
}
