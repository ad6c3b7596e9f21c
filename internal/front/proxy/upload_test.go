package proxy_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/proxy"
	"tidewell/internal/pace"
	"tidewell/internal/stack"
)

const (
	uploadHead   = "POST %s HTTP/1.1\r\nHost: shop.localhost\r\nContent-Length: %d\r\n\r\n"
	upgradeHead  = "GET / HTTP/1.1\r\nHost: shop.localhost\r\nConnection: Upgrade\r\nUpgrade: feed\r\n"
	switchedHead = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: feed\r\n\r\n"
)

// reading is how many bytes an app got, and what ended them.
type reading struct {
	bytes int64
	err   error
}

// onSocket makes an app that is given its socket after a request's header.
func onSocket(app func(conn *net.TCPConn, in io.Reader, req *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		app(conn.(*net.TCPConn), buffered, req)
	}
}

func readToEnd(in io.Reader) reading {
	n, err := io.Copy(io.Discard, struct{ io.Reader }{in})
	return reading{n, err}
}

func write(t *testing.T, conn net.Conn, count int) {
	_, err := conn.Write(make([]byte, count))
	require.NoError(t, err)
}

func TestAnUploadGoesOnAfterItsAnswer(t *testing.T) {
	t.Parallel()
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		got := make(chan reading, 1)
		answers := map[string]string{"/length": "Content-Length: 2\r\n\r\nok", "/chunks": "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"}
		r := start(onSocket(func(conn *net.TCPConn, in io.Reader, req *http.Request) {
			fmt.Fprint(conn, "HTTP/1.1 202 Accepted\r\n", answers[req.URL.Path])
			got <- readToEnd(io.LimitReader(in, req.ContentLength))
		}))
		conn := r.send("")
		in := bufio.NewReader(conn)
		for _, path := range []string{"/length", "/chunks"} {
			fmt.Fprintf(conn, uploadHead, path, 1<<20)
			require.Equal(t, "202 ok", readResponse(t, in))
			write(t, conn, 1<<20)
			require.Equal(t, reading{bytes: 1 << 20}, <-got, path)
		}
	})
}

func TestABrokenUploadEndsWithAReset(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		arrived, got := make(chan bool), make(chan reading)
		r := start(onSocket(func(_ *net.TCPConn, in io.Reader, _ *http.Request) {
			arrived <- true
			got <- readToEnd(in)
		}))
		for _, linger := range []int{0, -1} {
			conn := r.send(uploadHead+"part", "/", 100_000)
			<-arrived
			require.NoError(t, conn.SetLinger(linger))
			require.NoError(t, conn.Close())
			require.ErrorIs(t, (<-got).err, syscall.ECONNRESET)
		}
	})
}

func TestARefusedUploadCanBeSentWholeBeforeItsAnswerIsRead(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(echo)
		r.admit = func() error { return pace.ErrBusy }
		conn := r.send(uploadHead, "/", 32<<20)
		write(t, conn, 32<<20)
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		defer resp.Body.Close()
		requireOutcome(t, resp, http.StatusServiceUnavailable, proxy.Refused)
	})
}

func TestABrokenResponseIsCutThoughTheUploadIsUnfinished(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		conn := start(onSocket(func(conn *net.TCPConn, _ io.Reader, _ *http.Request) {
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nhalf")
		})).send(uploadHead, "/", 100_000)
		require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
		require.NotErrorIs(t, readToEnd(conn).err, os.ErrDeadlineExceeded)
	})
}

// The body's goroutine and the upgraded stream would read through one buffer.
func TestARequestWithAStreamedBodyIsNotUpgraded(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		asked := make(chan string, 1)
		conn := start(onSocket(func(conn *net.TCPConn, in io.Reader, req *http.Request) {
			asked <- req.Header.Get("Upgrade")
			fmt.Fprint(conn, switchedHead)
			readToEnd(in)
		})).send(upgradeHead + "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n")
		require.Empty(t, <-asked)
		require.Contains(t, readResponse(t, bufio.NewReader(conn)), "502 ")
	})
}

func (r *rig) upgrade() *net.TCPConn {
	conn := r.send(upgradeHead + "\r\n")
	_, err := io.ReadFull(conn, make([]byte, len(switchedHead)))
	require.NoError(r.t, err)
	return conn
}

func TestAnUpgradedClientMaySendAfterTheAppHasEnded(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		got := make(chan reading, 1)
		conn := start(onSocket(func(conn *net.TCPConn, in io.Reader, _ *http.Request) {
			fmt.Fprint(conn, switchedHead, "last words")
			_ = conn.CloseWrite()
			got <- readToEnd(in)
		})).upgrade()
		require.Equal(t, reading{bytes: 10}, readToEnd(conn))
		write(t, conn, 100)
		require.NoError(t, conn.CloseWrite())
		require.Equal(t, reading{bytes: 100}, <-got)
	})
}

func TestAFailureOfAnUpgradedConnectionReachesItsOtherEnd(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		got := make(chan reading, 1)
		r := start(onSocket(func(conn *net.TCPConn, in io.Reader, _ *http.Request) {
			fmt.Fprint(conn, switchedHead)
			got <- readToEnd(io.LimitReader(in, 1))
			_ = conn.SetLinger(0)
		}))
		conn := r.upgrade()
		require.NoError(t, conn.SetLinger(0))
		require.NoError(t, conn.Close())
		require.ErrorIs(t, (<-got).err, syscall.ECONNRESET, "the client failed")

		conn = r.upgrade()
		write(t, conn, 1)
		require.ErrorIs(t, readToEnd(conn).err, syscall.ECONNRESET, "the app failed")
	})
}

// The kernel closes the sockets of a killed node just as the test does here.
func TestAnHTTP10BodyIsResetIfItsSocketClosesEarly(t *testing.T) {
	r := newRig(t, 0, func(w http.ResponseWriter, req *http.Request) {
		fmt.Fprint(w, "half")
		_ = http.NewResponseController(w).Flush()
		if req.URL.Path != "/whole" {
			<-req.Context().Done()
		}
	})
	const request = "GET %s HTTP/1.0\r\nHost: shop.localhost\r\n\r\n"
	require.NoError(t, readToEnd(r.send(request, "/whole")).err)
	conn := r.send(request, "/")
	_, err := conn.Read(make([]byte, 1))
	require.NoError(t, err)
	r.server.CloseClientConnections()
	require.ErrorIs(t, readToEnd(conn).err, syscall.ECONNRESET)
}

func TestAnUploadThatOneHomeTurnsAwayGoesToTheNext(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, req *http.Request) {
			size, _ := io.Copy(io.Discard, req.Body)
			fmt.Fprint(w, size, req.Header["Expect"])
		})
		var asks atomic.Int64
		r.admit = func() error {
			if asks.Add(1) <= 2 {
				return &stack.Elsewhere{Node: 1}
			}
			return nil
		}
		_, body := r.post("/", strings.Repeat("x", 1<<20))
		require.Equal(t, "1048576 []", body)
		require.EqualValues(t, 1, r.reached.Load())
	})
}
