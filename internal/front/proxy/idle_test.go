package proxy

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheAppWithMostIdleConnectionsLosesThemAndItsNeighbourKeepsItsOwn(t *testing.T) {
	t.Parallel()
	const room = 16
	for _, http2 := range []bool{false, true} {
		var protocols http.Protocols
		protocols.SetHTTP1(!http2)
		protocols.SetUnencryptedHTTP2(http2)
		v := &visitors{room: func() int { return room }}
		var closed atomic.Int32
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			socketOf(r).used.Store(true)
			socketOf(r).idleness.app.Store(r.URL.Path)
		}))
		server.Listener, server.Config.Protocols, server.Config.ConnContext = Listen(server.Listener, nil), &protocols, v.arrive
		server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
			if v.noteState(conn, state); state == http.StateClosed {
				closed.Add(1)
			}
		}
		server.Start()
		t.Cleanup(server.Close)
		visit := func(browser *http.Transport, app string) (reused bool) {
			ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { reused = got.Reused }})
			req, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+app, nil)
			require.NoError(t, err)
			resp, err := browser.RoundTrip(req)
			require.NoError(t, err)
			require.NoError(t, resp.Body.Close())
			return reused
		}
		neighbour := &http.Transport{Protocols: &protocols}
		visit(neighbour, "/quiet")
		for range 10 * room {
			visit(&http.Transport{Protocols: &protocols}, "/popular")
		}
		require.Eventually(t, func() bool { return closed.Load() >= 8*room }, 20*time.Second, time.Millisecond)
		require.True(t, visit(neighbour, "/quiet"))
	}
}
