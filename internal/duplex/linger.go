package duplex

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"tidewell/internal/wait"
)

// Lingering returns a listener whose connections deliver what has been written, though they are closed first.
// The kernel drops that as soon as the other end sends, as an HTTP/2 client does while it reads. Drop does not linger.
// They may take a sixteenth of the process's descriptors, past which the oldest is left to the kernel.
func Lingering(inner net.Listener) net.Listener {
	var descriptors unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // it fails only for an unknown resource
	return lingeringUpTo(inner, int(descriptors.Cur/16)+1)
}

func lingeringUpTo(inner net.Listener, most int) lingeringListener {
	closed, _ := lru.NewWithEvict(most, func(conn net.Conn, _ struct{}) { _ = conn.Close() }) // it fails only for a size below one
	return lingeringListener{inner, closed}
}

// lingering counts the closed connections of all listeners that have yet to deliver.
var lingering atomic.Int64

// AwaitLingering returns once the process can exit without cutting one of those off, or ctx has ended.
func AwaitLingering(ctx context.Context) {
	for lingering.Load() > 0 && wait.For(ctx, 10*time.Millisecond) {
	}
}

type lingerers = lru.Cache[net.Conn, struct{}]

type lingeringListener struct {
	net.Listener
	closed *lingerers
}

func (l lingeringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &lingeringConn{TCPConn: tcp, closed: l.closed}, nil
	}
	return conn, err
}

type lingeringConn struct {
	*net.TCPConn
	closed  *lingerers
	replies atomic.Bool
}

func (c *lingeringConn) NetConn() net.Conn { return c.TCPConn }

// ExpectReplies says that the client of a Lingering listener sends as it reads, also while it reads only from its own socket.
func ExpectReplies(conn net.Conn) {
	switch c := conn.(type) {
	case *lingeringConn:
		c.replies.Store(true)
	case interface{ NetConn() net.Conn }:
		ExpectReplies(c.NetConn())
	}
}

// Close leaves the delivery to a second descriptor, so that it ends reads and writes at once.
func (c *lingeringConn) Close() error {
	info, readTime := tcpInfo(c), HalfOpenTime
	if c.replies.Load() && info.State == unix.BPF_TCP_ESTABLISHED {
		readTime = max(readTime, timeToRead(info.Bytes_sent+uint64(info.Notsent_bytes)))
	}
	if info.Notsent_bytes == 0 && readTime == HalfOpenTime || resetsOnClose(c) {
		return c.TCPConn.Close()
	}
	file, err := c.File()
	if err != nil {
		return c.TCPConn.Close()
	}
	defer file.Close()
	_ = c.CloseWrite()
	closeErr := c.TCPConn.Close() // first, as FileConn makes the socket block for a moment
	if kept, err := net.FileConn(file); err == nil {
		c.closed.Add(kept, struct{}{})
		lingering.Add(1)
		go c.linger(kept, readTime)
	}
	return closeErr
}

// linger drops what comes, until the other end has had readTime to read the last bytes that it took.
func (c *lingeringConn) linger(conn net.Conn, readTime time.Duration) {
	defer lingering.Add(-1)
	defer c.closed.Remove(conn)
	silent := make(chan struct{})
	go func() {
		defer close(silent)
		_, _ = io.Copy(io.Discard, conn)
	}()
	AwaitDelivery(conn)
	_ = conn.SetReadDeadline(time.Now().Add(readTime))
	<-silent
}

func resetsOnClose(conn net.Conn) (resets bool) {
	_ = KernelSocket(conn).Control(func(fd uintptr) {
		linger, err := unix.GetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER)
		resets = err == nil && linger.Onoff != 0
	})
	return resets
}
