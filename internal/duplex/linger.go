package duplex

import (
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Lingering returns a listener whose connections deliver what has been written, though they are closed first.
// The kernel drops that as soon as the other end sends, as an HTTP/2 client does while it reads. Drop does not linger.
func Lingering(inner net.Listener) net.Listener { return lingeringListener{inner} }

type lingeringListener struct{ net.Listener }

func (l lingeringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return lingeringConn{tcp}, nil
	}
	return conn, err
}

type lingeringConn struct{ *net.TCPConn }

func (c lingeringConn) NetConn() net.Conn { return c.TCPConn }

// Close leaves the delivery to a second descriptor, so that it ends reads and writes at once.
func (c lingeringConn) Close() error {
	if tcpInfo(c).Notsent_bytes == 0 || resetsOnClose(c) {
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
		go linger(kept)
	}
	return closeErr
}

// linger drops what comes, until the other end has had HalfOpenTime to read the last bytes that it took.
func linger(conn net.Conn) {
	defer conn.Close()
	silent := make(chan struct{})
	go func() {
		defer close(silent)
		_, _ = io.Copy(io.Discard, conn)
	}()
	awaitDelivery(conn)
	_ = conn.SetReadDeadline(time.Now().Add(HalfOpenTime))
	<-silent
}

func resetsOnClose(conn net.Conn) (resets bool) {
	_ = KernelSocket(conn).Control(func(fd uintptr) {
		linger, err := unix.GetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER)
		resets = err == nil && linger.Onoff != 0
	})
	return resets
}
