package proxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStoppingHomeWaitsUntilItsEntryHasTheLastResponse(t *testing.T) {
	t.Parallel()
	e := &entries{streams: map[net.Conn]streamState{}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	const size = 256 << 10
	answered := make(chan struct{})
	home := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) }),
		ConnState: func(conn net.Conn, state http.ConnState) {
			if e.noteState(conn, state); state == http.StateNew {
				_ = conn.(*net.TCPConn).SetWriteBuffer(4 * size)
			} else if state == http.StateIdle {
				close(answered)
			}
		},
	}
	go home.Serve(listener) //nolint:errcheck // until it is closed
	defer home.Close()
	entry, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer entry.Close()
	_, err = io.WriteString(entry, "GET / HTTP/1.1\r\nHost: shop\r\n\r\n")
	require.NoError(t, err)
	<-answered

	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, e.stop(brief), "half of it is still in this node's socket")
	got, err := io.Copy(io.Discard, entry)
	require.NoError(t, err)
	require.Greater(t, got, int64(size))
	require.NoError(t, e.stop(t.Context()))
}
