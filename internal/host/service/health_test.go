package service

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestHealthPathIsSentAsItIs(t *testing.T) {
	asked := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.Host + r.RequestURI
		w.WriteHeader(http.StatusInternalServerError)
	}))
	defer server.Close()
	for _, path := range []string{"/healthz", "//healthz", "/a/../b%2Fc"} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		require.ErrorContains(t, HealthProbe("shop.localhost", path)(conn), "500", path)
		require.Equal(t, "shop.localhost"+path, <-asked)
		require.NoError(t, conn.Close())
	}
}

func TestAReleaseCannotHaveItsStacksPorts(t *testing.T) {
	for port, want := range map[string]error{"5432": ErrPortTaken, "06379": ErrPortTaken, "80": nil, "": nil} {
		require.Equal(t, want, CheckPort(app.Release{Env: map[string]string{"PORT": port}}), port)
	}
}
