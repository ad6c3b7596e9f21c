package proxy_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/proxy"
	"tidewell/internal/stack"
)

func TestHostNames(t *testing.T) {
	r := newRig(t, 1, echo)
	for host, status := range map[string]int{
		"shop.localhost": 200, "SHOP.LocalHost:8080": 200, "shop.localhost.": 200, "shop.localhost.:80": 200, "Shop.Example.:443": 200,
		"other.localhost": 404, "a.shop.localhost": 404, "localhost": 404, ".localhost": 404, "[::1]:80": 404,
		"old.example": 404, // added to an earlier app of the same name
	} {
		req := r.request(http.MethodGet, "/", nil)
		req.Host = host
		require.Equal(t, status, r.open(req).StatusCode, host)
	}
}

func TestHeaders(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		seen := make(chan *http.Request, 1)
		r := start(func(w http.ResponseWriter, req *http.Request) {
			seen <- req.Clone(context.Background())
			header := w.Header()
			header["Set-Cookie"], header["Server-Timing"], header["Trailer"], header["Content-Type"] = []string{"a=1", "b=2"}, []string{"own"}, []string{"Sum"}, nil
			fmt.Fprint(w, "<html>")
			header.Set("Sum", "7")
		})
		r.locate = func(context.Context) (stack.Answer, error) {
			return stack.Answer{Node: homeID, Wake: "image", Timing: "app;dur=1"}, nil
		}
		r.wake = [2]string{"cold", "db;dur=2"}
		req := r.request(http.MethodGet, "/a%2Fb//../c?x=1;y=%zz", nil)
		req.Host = "Shop.localhost:81"
		req.Header = http.Header{
			"User-Agent": {"test"}, "X-Forwarded-For": {"10.0.0.1"}, "X_forwarded_proto": {"https"}, "Tidewell-Forward": {"other.1 9"},
			"Tidewell_schedule": {"now"}, "Connection": {"Private"}, "Private": {"1"},
		}
		resp, _ := r.do(req)

		got := <-seen
		require.Equal(t, "/a%2Fb//../c?x=1;y=%zz", got.RequestURI)
		require.Equal(t, "Shop.localhost:81", got.Host)
		require.Equal(t, http.Header{
			"User-Agent": {"test"}, "X-Forwarded-For": {"127.0.0.1"}, "X-Forwarded-Proto": {"http"},
			"X-Forwarded-Host": {"Shop.localhost:81"}, "X-Forwarded-Port": {"81"},
		}, got.Header)
		require.Regexp(t, `^lookup;dur=[\d.]+, held;dur=[\d.]+, app;dur=1, db;dur=2\nown$`, strings.Join(resp.Header["Server-Timing"], "\n"))
		resp.Header.Del("Date")
		resp.Header.Del("Server-Timing")
		require.Equal(t, http.Header{
			"Set-Cookie": {"a=1", "b=2"}, proxy.WakeHeader: {"cold"},
		}, resp.Header)
		require.Equal(t, "7", resp.Trailer.Get("Sum"))

		req.Header.Set("Cookie", strings.Repeat("x", 2*proxy.MaxHeaderBytes))
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, r.open(req).StatusCode)
	})
}

func TestBodiesOfEverySize(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(echo)
		for _, size := range []int{0, 1, 4096, 32 << 10, 32<<10 + 1, 5 << 20} {
			sent := make([]byte, size)
			_, _ = rand.Read(sent)
			_, got := r.post("/", string(sent))
			require.True(t, got == string(sent), "%d bytes", size)
			_, got = r.do(r.request(http.MethodPut, "/", io.MultiReader(strings.NewReader(string(sent)))))
			require.True(t, got == string(sent), "%d bytes in chunks", size)
		}
	})
}

func TestBodiesStreamBothWays(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		ended := make(chan error, 1)
		r := start(func(w http.ResponseWriter, req *http.Request) {
			control, lines := http.NewResponseController(w), bufio.NewScanner(req.Body)
			_ = control.EnableFullDuplex()
			for _ = control.Flush(); lines.Scan(); _ = control.Flush() {
				fmt.Fprintln(w, lines.Text())
			}
			ended <- lines.Err()
		})
		body, send := io.Pipe()
		replies := bufio.NewScanner(r.open(r.request(http.MethodPost, "/", body)).Body)
		for _, line := range []string{"one", "two", "three"} {
			fmt.Fprintln(send, line)
			require.True(t, replies.Scan())
			require.Equal(t, line, replies.Text())
		}
		send.CloseWithError(errors.New("the client gives up"))
		require.Error(t, <-ended, "a cut body must not look whole")
		require.Eventually(t, func() bool { return r.passes.Load() == 0 }, time.Minute, time.Millisecond)
	})
}

func TestWebSocketMessagesPassTheGate(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, req *http.Request) {
			if socket, err := websocket.Accept(w, req, nil); err == nil {
				stream := websocket.NetConn(req.Context(), socket, websocket.MessageText)
				_, _ = io.Copy(stream, stream)
			}
		})
		var closed atomic.Bool
		r.gate = func(context.Context) error {
			if closed.Load() {
				return stack.ErrUnavailable
			}
			return nil
		}
		socket, _, err := websocket.Dial(t.Context(), r.url, &websocket.DialOptions{Host: "shop.localhost"})
		require.NoError(t, err)
		defer func() { _ = socket.CloseNow() }()
		require.NoError(t, socket.Write(t.Context(), websocket.MessageText, []byte("hello")))
		_, reply, err := socket.Read(t.Context())
		require.NoError(t, err)
		require.Equal(t, "hello", string(reply))
		require.EqualValues(t, 1, r.passes.Load(), "an open socket keeps the stack awake")

		closed.Store(true)
		require.NoError(t, socket.Write(t.Context(), websocket.MessageText, []byte("stale")))
		_, _, err = socket.Read(t.Context())
		require.Error(t, err)
		require.Eventually(t, func() bool { return r.passes.Load() == 0 }, time.Minute, time.Millisecond)
	})
}

func TestA204ReachesAnHTTP2ClientWithoutALength(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			_, _ = io.WriteString(conn, "HTTP/1.1 204 No Content\r\nContent-Length: 2\r\n\r\n{}")
		})
		resp, _ := r.postOverHTTP2()
		require.Equal(t, http.StatusNoContent, resp.StatusCode)
		require.NotContains(t, resp.Header, "Content-Length")
	})
}

func TestHTTP2(t *testing.T) {
	r := newRig(t, 0, echo)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &protocols}
	for _, body := range []io.Reader{strings.NewReader("two"), io.MultiReader(strings.NewReader("two"))} {
		resp, err := transport.RoundTrip(r.request(http.MethodPost, "/", body))
		require.NoError(t, err)
		got, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.Equal(t, "HTTP/2.0 two", resp.Proto+" "+string(got))
	}

	spaced := r.request(http.MethodGet, "/", nil)
	spaced.URL.RawQuery = "a b"
	resp, err := transport.RoundTrip(spaced)
	require.NoError(t, err)
	defer resp.Body.Close()
	requireOutcome(t, resp, http.StatusBadRequest, proxy.Invalid)
}

func TestTheStackIsToldOfResponsesThatMayNeverEnd(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		r := start(func(w http.ResponseWriter, req *http.Request) {
			w.Header().Set("Content-Type", req.Header.Get("Accept"))
			if req.Header.Get("Upgrade") != "" {
				w.Header()["Connection"], w.Header()["Upgrade"] = req.Header["Connection"], req.Header["Upgrade"]
				w.WriteHeader(http.StatusSwitchingProtocols)
			}
		})
		for _, c := range []struct {
			header  http.Header
			streams int
		}{
			{http.Header{"Accept": {"text/html"}}, 0},
			{http.Header{"Accept": {"Text/Event-Stream; charset=utf-8"}}, 1},
			{http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}, 1},
		} {
			req := r.request(http.MethodGet, "/", nil)
			req.Header = c.header
			require.Less(t, r.open(req).StatusCode, http.StatusMultipleChoices)
			require.EqualValues(t, c.streams, r.streams.Swap(0), c.header)
		}
	})
}
