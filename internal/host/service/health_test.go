package service

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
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
		require.ErrorContains(t, runProbe(DeployProbe("shop.localhost", path), server), "500", path)
		require.Equal(t, "shop.localhost"+path, <-asked)
	}
}

func runProbe(probe HTTPProbe, server *httptest.Server) error {
	return probe.Run(nil, func() (net.Conn, error) { return net.Dial("tcp", server.Listener.Addr().String()) })
}

func TestWithoutAHealthPathAnyAnswerOfTheAppsOwnWillDo(t *testing.T) {
	for status, passes := range map[int]bool{200: true, 404: true, 500: true, 503: true, 502: false, 504: false} {
		for _, hangsUp := range []bool{false, true} {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if hangsUp && r.Method != http.MethodGet {
					panic(http.ErrAbortHandler)
				}
				assert.False(t, passes && !hangsUp && r.Method == http.MethodGet, "a page was asked for with no need")
				w.WriteHeader(status)
			}))
			require.Equal(t, passes, runProbe(DeployProbe("shop", ""), server) == nil, status)
			server.Close()
		}
	}
}

func TestAGateways503IsNoAnswerOfTheApps(t *testing.T) {
	for server, want := range map[string]bool{"Apache": false, "Apache/2.4.62 (Debian)": false, "Apache-Coyote/1.1": true, "gunicorn": true, "": true} {
		response := &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Server": {server}}}
		require.Equal(t, want, isTheApps(response), server)
		response.Header.Set("Retry-After", "600")
		require.True(t, isTheApps(response), "a maintenance page")
	}
}

func TestAReleaseCannotHaveItsStacksPorts(t *testing.T) {
	for port, want := range map[string]error{"5432": ErrPortTaken, "06379": ErrPortTaken, "80": nil, "": nil} {
		require.Equal(t, want, CheckPort(app.Release{Env: map[string]string{"PORT": port}}), port)
	}
}

func TestAReleaseThatHasLostItsRoutesDoesWorseThanOneThatServes(t *testing.T) {
	given := grade(&http.Response{StatusCode: http.StatusNotFound}, false)
	require.Less(t, given, Serves)
}

func TestAReleaseThatForbidsDoesWorseThanOneThatServes(t *testing.T) {
	for _, isHealthPath := range []bool{false, true} {
		of := func(status int) Grade { return grade(&http.Response{StatusCode: status}, isHealthPath) }
		assert.Less(t, of(http.StatusForbidden), of(http.StatusOK))
		assert.Less(t, of(http.StatusBadRequest), of(http.StatusForbidden))
		assert.Equal(t, of(http.StatusOK), of(http.StatusUnauthorized), "a login")
	}
}
