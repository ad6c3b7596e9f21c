package proxy_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/certs"
	"tidewell/internal/front/proxy"
)

// overTLS serves the rig's entry with TLS too, and returns its address and a client's configuration.
func (r *rig) overTLS() (string, *tls.Config) {
	keys := httptest.NewUnstartedServer(nil)
	keys.TLS = &tls.Config{NextProtos: (&certs.Source{}).TLSConfig().NextProtos}
	keys.StartTLS()
	keys.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(r.t, err)
	server := r.server.Config.Handler.(*proxy.Proxy).Server()
	go func() { _ = server.Serve(proxy.Listen(laggard{listener, &r.lag}, keys.TLS)) }()
	r.t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String(), keys.Client().Transport.(*http.Transport).TLSClientConfig
}

func TestBothProtocolsAreServedOverTLS(t *testing.T) {
	r := newRig(t, 1, func(w http.ResponseWriter, req *http.Request) { fmt.Fprint(w, req.Header.Get("X-Forwarded-Proto")) })
	addr, config := r.overTLS()
	silent, err := net.Dial("tcp", addr) // its handshake must hold up no other
	require.NoError(t, err)
	defer silent.Close()
	r.url = "https://" + addr
	for _, want := range []string{"HTTP/1.1", "HTTP/2.0"} {
		transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: want == "HTTP/2.0"}
		resp, err := transport.RoundTrip(r.request(http.MethodGet, "/", nil))
		require.NoError(t, err)
		body, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, want+" https", resp.Proto+" "+string(body))
	}
	r.url = "http://" + addr
	require.Equal(t, http.StatusBadRequest, r.open(r.request(http.MethodGet, "/", nil)).StatusCode)
}

func TestAClientThatHalfClosesGetsOnlyItsAnswers(t *testing.T) {
	t.Parallel()
	answer := make(chan struct{})
	r := newRig(t, 1, func(w http.ResponseWriter, req *http.Request) {
		select {
		case <-answer:
		case <-req.Context().Done():
		}
		w.Header().Set("Date", "today")
	})
	addr, config := r.overTLS()
	clients := []interface {
		io.ReadWriter
		CloseWrite() error
	}{r.send("")}
	for _, config.NextProtos = range [][]string{nil, {"http/1.1"}, {"http/1.0"}} {
		secure, err := tls.Dial("tcp", addr, config.Clone())
		require.NoError(t, err, config.NextProtos)
		defer secure.Close()
		require.NoError(t, secure.SetDeadline(time.Now().Add(time.Minute)))
		clients = append(clients, secure)
	}
	for _, client := range clients {
		fmt.Fprintf(client, getHead+getHead, "/", "/")
		require.NoError(t, client.CloseWrite())
	}
	for _, client := range clients {
		_, err := client.Read(make([]byte, 1)) // the probe has come
		require.NoError(t, err)
	}
	close(answer)
	for _, client := range clients {
		got, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("HTTP/1.1 200 OK\r\nContent-Length: 0\r\nDate: today\r\n\r\n", 2)[1:], string(got))
	}
}
