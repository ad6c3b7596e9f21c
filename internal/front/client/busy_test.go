package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeployWaitsForANodeThatIsTooSwampedToTakeItsConnection(t *testing.T) {
	var deploys, dropped atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			_, _ = io.WriteString(w, "{}")
			return
		}
		deploys.Add(1)
		http.Error(w, `{"error": "it arrived"}`, http.StatusBadRequest)
	}))
	defer node.Close()
	c := New(node.URL, "token")
	c.http.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if dropped.Add(-1) >= 0 {
			return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}}

	dropped.Store(1)
	_, err := c.Deploy(t.Context(), "shop", Change{}, nil)
	require.ErrorContains(t, err, "is it running", "an address that has never answered is not waited for")

	_, err = c.Status(t.Context(), "shop")
	require.NoError(t, err)
	dropped.Store(2)
	_, err = c.Deploy(t.Context(), "shop", Change{}, nil)
	require.EqualError(t, err, "it arrived")
	require.EqualValues(t, 1, deploys.Load())
}
