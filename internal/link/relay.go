package link

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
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
	var directions sync.WaitGroup
	for from := range r.sides {
		directions.Go(func() {
			to := r.sides[1-from]
			if _, err := io.Copy(countingWriter{to, &r.copied[from]}, r.sides[from]); err != nil || to.CloseWrite() != nil {
				r.abort()
			}
		})
	}
	directions.Wait()
	r.sides[0].Close()
	r.sides[1].Close()
}

type countingWriter struct {
	w     io.Writer
	count *atomic.Uint64
}

func (c countingWriter) Write(data []byte) (int, error) {
	n, err := c.w.Write(data)
	c.count.Add(uint64(n))
	return n, err
}

// relayShortcuts maps each outer end of a relay to the other one, once the relay
// holds no bytes. One that is closing has no shortcut. It is called with t.mu held.
func (t *Table) relayShortcuts() (map[route]route, error) {
	shortcuts := map[route]route{}
	for r := range t.relays {
		var outer [2]route
		err := r.withSockets(func(fds [2]int) error {
			for i, side := range r.sides {
				outer[i] = routeOf(side.RemoteAddr().(*net.TCPAddr).AddrPort(), side.LocalAddr().(*net.TCPAddr).AddrPort())
			}
			return await(func() (bool, error) { return r.drained(fds) })
		})
		if errors.Is(err, errMoving) {
			return nil, err
		} else if err == nil {
			shortcuts[outer[0]], shortcuts[outer[1]] = outer[1], outer[0]
		}
	}
	return shortcuts, nil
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

// drained reports whether every byte that came in has been acknowledged by the far side.
func (r *relay) drained(fds [2]int) (bool, error) {
	for from, fd := range fds {
		info, err := tcpInfo(fd)
		if err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
			return false, errors.Join(net.ErrClosed, err)
		}
		if info.Bytes_received != r.copied[from].Load() {
			return false, nil
		}
		if done, err := delivered(fds[1-from]); !done {
			return false, err
		}
	}
	return true, nil
}

func delivered(fd int) (bool, error) {
	left, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	return left == 0 && err == nil, err
}

// awaitDelivery waits until all that fd has written is acknowledged.
func awaitDelivery(fd int) error { return await(func() (bool, error) { return delivered(fd) }) }

func await(done func() (bool, error)) error {
	for deadline := time.Now().Add(deliveryTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if ok, err := done(); ok || err != nil {
			return err
		}
	}
	return errMoving
}
