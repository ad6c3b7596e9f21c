package sandbox

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testPort = 8000

// narrowListener listens in a new namespace, with room for two connections in its queue.
func narrowListener(t *testing.T) (*Net, net.Listener) {
	home, err := openNamespace("net")
	require.NoError(t, err)
	t.Cleanup(func() { _ = home.Close() })
	n, err := newNet(home)
	require.NoError(t, err)
	t.Cleanup(n.close)
	var listener *net.TCPListener
	require.NoError(t, n.Do(func() (err error) {
		listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: loopback.AsSlice(), Port: testPort})
		return err
	}))
	t.Cleanup(func() { _ = listener.Close() })
	raw, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) { err = unix.Listen(int(fd), 1) }))
	require.NoError(t, err)
	return n, listener
}

func TestBurstOfDialsNeedsNoRetransmission(t *testing.T) {
	n, listener := narrowListener(t)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			time.Sleep(2 * time.Millisecond)
			_, _ = conn.Write([]byte{1})
			t.Cleanup(func() { _ = conn.Close() })
		}
	}()
	var dials sync.WaitGroup
	for range 32 {
		dials.Go(func() {
			conn, err := n.Dial(t.Context(), testPort)
			if !assert.NoError(t, err) {
				return
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
			_, err = io.ReadFull(conn, make([]byte, 1))
			assert.NoError(t, err)
			raw, _ := conn.SyscallConn()
			assert.NoError(t, raw.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); assert.NoError(t, err) {
					assert.Zero(t, info.Total_retrans)
				}
			}))
		})
	}
	dials.Wait()
}

func TestDialEndsWithItsContextOrItsListener(t *testing.T) {
	n, listener := narrowListener(t)
	for range 2 {
		conn, err := n.Probe(t.Context(), testPort)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.Equal(t, probeAddr, conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := n.Dial(ctx, testPort)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, listener.Close())
	_, err = n.Dial(t.Context(), testPort)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

func TestAClosedDialLeavesItsPortToAListener(t *testing.T) {
	n, listener := narrowListener(t)
	conn, err := n.Dial(t.Context(), testPort)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, conn.Close())
	require.NoError(t, n.Do(func() error {
		next, err := net.Listen("tcp4", conn.LocalAddr().String())
		if err != nil {
			return err
		}
		return next.Close()
	}))
}
