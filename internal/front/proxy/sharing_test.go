package proxy_test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"tidewell/internal/duplex"
	"tidewell/internal/front/upstream"
)

const getHead = "GET %s HTTP/1.1\r\nHost: shop.localhost\r\n\r\n"

func TestAPipelinedRequestHasItsOwnTimeToWait(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, func(w http.ResponseWriter, req *http.Request) {
		w.Header().Set("Connection", "close")
		if req.URL.Path == "/slow" {
			time.Sleep(4550 * time.Millisecond)
		}
	})
	r.pool = upstream.NewPool(func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", r.app.Listener.Addr().String())
	})
	in := bufio.NewReader(r.send(getHead+getHead, "/slow", "/"))
	require.Equal(t, "200 ", readResponse(t, in))
	require.Equal(t, "200 ", readResponse(t, in))
}

func TestAResetIsSeenBehindBytesThatAreUnread(t *testing.T) {
	t.Parallel()
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		var open atomic.Int64
		r := start(onSocket(func(conn *net.TCPConn, _ io.Reader, _ *http.Request) {
			open.Add(1)
			defer open.Add(-1)
			_ = duplex.KernelSocket(conn).Control(func(fd uintptr) {
				for n := 0; n <= 0 && t.Context().Err() == nil; {
					n, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 100)
				}
			})
		}))
		conn := r.send(getHead, "/")
		require.Eventually(t, func() bool { return open.Load() == 1 }, time.Minute, time.Millisecond)
		require.NoError(t, conn.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		_, err := conn.Write(make([]byte, 64<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, conn.SetLinger(0))
		require.NoError(t, conn.Close())
		require.Eventually(t, func() bool { return open.Load() == 0 }, 30*time.Second, time.Millisecond)
	})
}

func TestNoHTTP2StreamsCanUseUpTheirConnectionsWindow(t *testing.T) {
	conn := newRig(t, 1, echo).send(http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	require.NoError(t, frames.WriteSettings())
	require.NoError(t, frames.WritePing(false, [8]byte{}))
	var streams, each uint32
	for {
		frame, err := frames.ReadFrame()
		require.NoError(t, err)
		if settings, ok := frame.(*http2.SettingsFrame); ok && !settings.IsAck() {
			streams, _ = settings.Value(http2.SettingMaxConcurrentStreams)
			each, _ = settings.Value(http2.SettingInitialWindowSize)
		} else if update, ok := frame.(*http2.WindowUpdateFrame); ok {
			const initialWindow = 65535
			require.NotZero(t, streams*each)
			require.GreaterOrEqual(t, initialWindow+update.Increment, streams*each)
			return
		}
	}
}

func TestOptionsForTheWholeServerReachTheApp(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(echo)
		conn := r.send("OPTIONS * HTTP/1.1\r\nHost: shop.localhost\r\n\r\n")
		require.Equal(t, "200 ", readResponse(t, bufio.NewReader(conn)))
		require.EqualValues(t, http.StatusOK, r.status.Load())
	})
}

func TestTheStackIsToldOfARequestThatGotNoResponse(t *testing.T) {
	r := newRig(t, 1, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	r.post("/", "")
	require.EqualValues(t, http.StatusBadGateway, r.status.Load())
}
