package proxy_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

func TestAHomesRefusalsCostNoConnections(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, echo)
	r.admit = func() error { return pace.ErrBusy }
	const requests = 100
	for range requests {
		resp, _ := r.post("/", "body")
		require.Equal(t, http.StatusServiceUnavailable, resp.StatusCode)
	}
	require.Less(t, int(r.peers[0].Stats().Handshakes), requests/4)
}
