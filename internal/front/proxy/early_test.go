package proxy_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/upstream"
)

func TestAConnectionServesOnAfterAPauseInAnAnsweredUpload(t *testing.T) {
	t.Parallel()
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		conn := start(onSocket(func(conn *net.TCPConn, in io.Reader, req *http.Request) {
			fmt.Fprintf(conn, "HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n%s\r\n0\r\nSum: 1\r\n\r\n", req.URL.Path)
			readToEnd(io.LimitReader(in, req.ContentLength))
		})).send("")
		in := bufio.NewReader(conn)
		for _, path := range []string{"/a", "/b", "/c"} {
			fmt.Fprintf(conn, uploadHead, path, 100_000)
			require.Equal(t, "202 "+path, readResponse(t, in))
			write(t, conn, 100_000)
		}
	})
}

func TestAnAnswerEndsThoughTheAppHasStoppedReadingItsUpload(t *testing.T) {
	t.Parallel()
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		const uploadBytes = 64 << 20 // more than the sockets on the way hold
		answered, got := make(chan bool), make(chan reading, 1)
		conn := start(onSocket(func(conn *net.TCPConn, in io.Reader, req *http.Request) {
			fmt.Fprint(conn, "HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n")
			select {
			case <-answered:
				got <- readToEnd(io.LimitReader(in, req.ContentLength))
			case <-t.Context().Done():
			}
		})).send(uploadHead, "/", uploadBytes)
		go func() { _, _ = conn.Write(make([]byte, uploadBytes)) }()
		require.Equal(t, "202 ok", readResponse(t, bufio.NewReader(conn)))
		close(answered)
		require.Equal(t, reading{bytes: uploadBytes}, <-got)
	})
}

// postOverHTTP2 returns the response to a request that stays open until its body is closed.
func (r *rig) postOverHTTP2() (*http.Response, io.WriteCloser) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	ctx, cancel := context.WithTimeout(r.t.Context(), 20*time.Second) // before the proxy gives a silent client up
	sent, body := io.Pipe()
	context.AfterFunc(ctx, func() { _ = body.CloseWithError(ctx.Err()) })
	resp, err := transport.RoundTrip(r.request(http.MethodPost, "/", sent).WithContext(ctx))
	r.t.Cleanup(cancel)
	require.NoError(r.t, err)
	return resp, body
}

func TestAnOpenHTTP2RequestEndsWhenTheAppHasAnsweredAndClosed(t *testing.T) {
	t.Parallel()
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(onSocket(func(conn *net.TCPConn, _ io.Reader, _ *http.Request) {
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\n\r\ndone")
		}))
		resp, _ := r.postOverHTTP2()
		defer resp.Body.Close()
		require.Equal(t, reading{bytes: 4}, readToEnd(resp.Body))
	})
}

// heldConn leads to an app that never closes, and counts how often that is asked.
type heldConn struct {
	net.Conn
	asked *atomic.Int64
}

func (heldConn) NoteEvents()    {}
func (heldConn) NoteUpgrade()   {}
func (c heldConn) IsHeld() bool { c.asked.Add(1); return true }

func TestAPausedUploadGoesOnToAnAppThatHasOnlyStoppedSending(t *testing.T) {
	t.Parallel()
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		got := make(chan reading, 1)
		r := start(onSocket(func(conn *net.TCPConn, in io.Reader, _ *http.Request) {
			fmt.Fprint(conn, "HTTP/1.1 202 Accepted\r\n\r\n")
			_ = conn.CloseWrite()
			got <- readToEnd(io.LimitReader(httputil.NewChunkedReader(in), 1000))
		}))
		var asked atomic.Int64
		r.pool = upstream.NewPool(func(context.Context) (net.Conn, error) {
			conn, err := net.Dial("tcp", r.app.Listener.Addr().String())
			return heldConn{conn, &asked}, err
		})
		resp, body := r.postOverHTTP2()
		defer resp.Body.Close()
		require.Eventually(t, func() bool { return asked.Load() > 1 }, 20*time.Second, 10*time.Millisecond)
		_, err := body.Write(make([]byte, 1000))
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.Equal(t, reading{bytes: 1000}, <-got)
	})
}
