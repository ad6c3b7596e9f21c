package node

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADoorForTLSRefusesOverTLSUntilItIsServed(t *testing.T) {
	keys := httptest.NewTLSServer(nil)
	defer keys.Close()
	d, err := openDoor("--https", "127.0.0.1:0", keys.TLS, 0)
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

func TestADoorRefusesAnUploadThatIsSentWholeBeforeItsAnswerIsRead(t *testing.T) {
	d, err := openDoor("--http", "127.0.0.1:0", nil, 0)
	require.NoError(t, err)
	defer d.listener.Close()
	conn, err := net.Dial("tcp", d.listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	req, err := http.NewRequest(http.MethodPost, "http://shop.localhost", bytes.NewReader(make([]byte, 32<<20)))
	require.NoError(t, err)
	require.NoError(t, req.Write(conn))
	resp, err := http.ReadResponse(bufio.NewReader(conn), req)
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, resp.StatusCode)
}

func TestADoorRefusesHTTP2AndKeepsNoClientFromTheRealServer(t *testing.T) {
	d, err := openDoor("--http", "127.0.0.1:0", nil, 0)
	require.NoError(t, err)
	defer d.listener.Close()
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	client := http.Client{Transport: &http.Transport{Protocols: protocols}}
	defer client.CloseIdleConnections()
	status := func() int {
		resp, err := client.Get("http://" + d.listener.Addr().String())
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		return resp.StatusCode
	}
	require.Equal(t, http.StatusServiceUnavailable, status())
	d.serveApps(&http.Server{Handler: http.NotFoundHandler(), Protocols: protocols}, nil)
	defer d.server.Close()
	require.Eventually(t, func() bool { return status() == http.StatusNotFound }, time.Minute, time.Millisecond)
}

func TestAVisitorWhoComesDuringAShortStartIsServed(t *testing.T) {
	d, err := openDoor("--http", "127.0.0.1:0", nil, time.Hour)
	require.NoError(t, err)
	defer d.listener.Close()
	conn, err := net.Dial("tcp", d.listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	req, err := http.NewRequest(http.MethodGet, "http://shop.localhost", nil)
	require.NoError(t, err)
	require.NoError(t, req.Write(conn))
	time.Sleep(100 * time.Millisecond) // in which a refusal would come
	d.serveApps(&http.Server{Handler: http.NotFoundHandler()}, nil)
	defer d.server.Close()
	resp, err := http.ReadResponse(bufio.NewReader(conn), req)
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, http.StatusNotFound, resp.StatusCode)
}

func TestAStreamAtOneDoorKeepsNoOtherOpen(t *testing.T) {
	streaming, otherIsShut := make(chan struct{}), make(chan struct{})
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		close(streaming)
		<-otherIsShut
	}))
	secure := httptest.NewServer(http.NotFoundHandler())
	secure.Config.RegisterOnShutdown(func() { close(otherIsShut) })
	go plain.Client().Get(plain.URL) //nolint:errcheck,bodyclose // it only keeps the door busy
	<-streaming
	ctx, cancel := context.WithTimeout(t.Context(), drainTimeout)
	defer cancel()
	shutAll(ctx, &door{server: plain.Config}, nil, &door{server: secure.Config})
	require.NoError(t, ctx.Err())
}
