package link

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/duplex"
)

// deliveryTimeout is longer than the kernel delays an acknowledgement.
const deliveryTimeout = 250 * time.Millisecond

// relay carries a connection that reached a part's port before the part had
// booted and could listen itself. The kernel cannot move a connection to another
// listener, so bytes are copied until the next Save joins the two outer ends.
type relay struct {
	sides  [2]*net.TCPConn  // towards the client, and towards the server
	copied [2]atomic.Uint64 // bytes from each side that are written to the other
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
	return &relay{sides: [2]*net.TCPConn{client, server.(*net.TCPConn)}}, nil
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
		return duplex.Stream{Conn: countingConn{r.sides[i], &r.copied[1-i]}, Reader: r.sides[i]}
	}
	duplex.Splicer{PieceBytes: 32 << 10, Patient: true}.Splice(context.Background(), stream(0), stream(1))
}

// countingConn counts what is written.
type countingConn struct {
	*net.TCPConn
	count *atomic.Uint64
}

func (c countingConn) Write(data []byte) (int, error) {
	n, err := c.TCPConn.Write(data)
	c.count.Add(uint64(n))
	return n, err
}

// relayedPairs returns the outer ends of each relay, as indexes into views, once
// no byte is left between them. It is called with t.mu held.
func (t *Table) relayedPairs(views []view, byRoute map[route]int) (map[int]int, error) {
	pairs := map[int]int{}
	for r := range t.relays {
		client, hasClient := byRoute[outerRoute(r.sides[0])]
		server, hasServer := byRoute[outerRoute(r.sides[1])]
		if !hasClient || !hasServer {
			continue
		}
		err := r.withSockets(func(inner [2]int) error {
			return r.awaitDrained([2]int{views[client].fd, views[server].fd}, inner)
		})
		if errors.Is(err, errMoving) {
			return nil, err
		} else if err == nil { // otherwise it is closing
			pairs[client], pairs[server] = server, client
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

func (r *relay) awaitDrained(outer, inner [2]int) error {
	for deadline := time.Now().Add(deliveryTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if done, err := r.drained(outer, inner); done || err != nil {
			return err
		}
	}
	return errMoving
}

// drained looks at each direction's three stages in the order that bytes pass them.
func (r *relay) drained(outer, inner [2]int) (bool, error) {
	for from := range inner {
		if done, err := delivered(outer[from]); !done {
			return false, err
		}
		info, err := tcpInfo(inner[from])
		if err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
			return false, errors.Join(net.ErrClosed, err)
		}
		if info.Bytes_received != r.copied[from].Load() {
			return false, nil
		}
		if done, err := delivered(inner[1-from]); !done {
			return false, err
		}
	}
	return true, nil
}

// delivered reports whether all that a socket has written is acknowledged.
func delivered(fd int) (bool, error) {
	left, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	return left == 0 && err == nil, err
}
