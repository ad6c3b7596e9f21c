package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADoorForTLSRefusesOverTLSUntilItIsServed(t *testing.T) {
	keys := httptest.NewTLSServer(nil)
	defer keys.Close()
	d, err := openDoor("--https", "127.0.0.1:0", keys.TLS)
	require.NoError(t, err)
	defer d.listener.Close()
	status := func() int {
		resp, err := keys.Client().Get("https://" + d.listener.Addr().String())
		require.NoError(t, err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	require.Equal(t, http.StatusServiceUnavailable, status())
	d.serveApps(&http.Server{Handler: http.NotFoundHandler()}, keys.TLS)
	defer d.server.Close()
	require.Equal(t, http.StatusNotFound, status())
}
