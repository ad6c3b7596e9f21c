package duplex

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAClosedConnectionDeliversItsTailToAClientThatSendsAsItReads(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := Lingering(inner)
	defer listener.Close()
	closedWithTail := func(reset bool) (client net.Conn, written int) {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
		server, err := listener.Accept()
		require.NoError(t, err)
		for tcpInfo(server).Notsent_bytes < 128<<10 {
			require.NoError(t, server.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			n, _ := server.Write(make([]byte, 64<<10))
			written += n
		}
		ResetOnClose(server, reset)
		require.NoError(t, server.Close())
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, net.ErrClosed)
		return client, written
	}

	client, written := closedWithTail(false)
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	AwaitLingering(brief)
	require.Error(t, brief.Err(), "an exit would cut it off")
	_, err = client.Write([]byte("a window update"))
	require.NoError(t, err)
	heard, err := io.Copy(io.Discard, client)
	require.NoError(t, err)
	require.EqualValues(t, written, heard)

	client, _ = closedWithTail(true)
	_, err = io.Copy(io.Discard, client)
	require.ErrorIs(t, err, syscall.ECONNRESET, "a failure stays a failure")
}

func TestAClientThatHoldsAWholeDownloadMayReplyUntilOthersNeedItsPlace(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := lingeringUpTo(inner, 1)
	defer listener.Close()
	closedAfterDownload := func() net.Conn {
		const size = 200_000
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		server, err := listener.Accept()
		require.NoError(t, err)
		ExpectReplies(Stream{Conn: server})
		go func() { _, _ = server.Write(make([]byte, size)) }()
		_, err = io.CopyN(io.Discard, client, size)
		require.NoError(t, err)
		require.NoError(t, server.Close())
		return client
	}
	failsToReply := func(client net.Conn) func() bool {
		return func() bool { _, err := client.Write([]byte("a window update")); return err != nil }
	}
	first := closedAfterDownload()
	require.Never(t, failsToReply(first), 200*time.Millisecond, 10*time.Millisecond)
	second := closedAfterDownload()
	require.Eventually(t, failsToReply(first), 30*time.Second, 10*time.Millisecond)
	require.NoError(t, second.Close())
	require.Eventually(t, func() bool { return listener.closed.Len() == 0 }, 30*time.Second, 10*time.Millisecond)
}
