package proxy_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/proxy"
	"tidewell/internal/stack"
)

func TestAClientThatLeavesIsNotCountedAsAFailure(t *testing.T) {
	const get, upload = "GET / HTTP/1.1\r\nHost: shop.localhost\r\n\r\n", "POST / HTTP/1.1\r\nHost: shop.localhost\r\nContent-Length: 1000000\r\n\r\nbegun"
	for name, c := range map[string]struct {
		request      string
		held, resets bool
	}{"slow page": {request: get, resets: true}, "slow wake": {request: get, held: true, resets: true}, "upload": {request: upload}} {
		t.Run(name, func(t *testing.T) {
			everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
				waiting, outcomes := make(chan struct{}), make(chan proxy.Outcome, 1)
				arrive := sync.OnceFunc(func() { close(waiting) })
				r := start(func(_ http.ResponseWriter, req *http.Request) {
					arrive()
					_, _ = io.Copy(io.Discard, req.Body)
					<-t.Context().Done()
				})
				r.observe = func(o proxy.Observation) { outcomes <- o.Outcome }
				if c.held {
					r.locate = func(ctx context.Context) (stack.Answer, error) { arrive(); return neverWakes(ctx) }
				}
				conn, err := net.Dial("tcp", r.server.Listener.Addr().String())
				require.NoError(t, err)
				_, err = io.WriteString(conn, c.request)
				require.NoError(t, err)
				<-waiting
				if c.resets {
					require.NoError(t, conn.(*net.TCPConn).SetLinger(0))
				}
				require.NoError(t, conn.Close())
				require.Equal(t, proxy.Abandoned, <-outcomes)
			})
		})
	}
}
