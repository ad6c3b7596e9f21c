package duplex

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connected(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	far, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	near, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	require.NoError(t, far.SetDeadline(time.Now().Add(time.Minute)))
	return near, far
}

// readerFunc lets a test see and hold a splice's reads.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func requireBytesThenReset(t *testing.T, conn net.Conn, count int64) {
	n, err := io.Copy(io.Discard, conn)
	require.Equal(t, count, n)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestWhatCameBeforeAFailureIsDeliveredBeforeTheReset(t *testing.T) {
	const size = 200_000 // more than a socket takes unread, and less than two do
	toClient, client := connected(t)
	toServer, _ := connected(t)
	require.NoError(t, toClient.SetWriteBuffer(size))
	failed := make(chan struct{})
	said := io.MultiReader(bytes.NewReader(make([]byte, size)), readerFunc(func([]byte) (int, error) {
		close(failed)
		return 0, syscall.ECONNRESET
	}))
	go Splice(t.Context(), Stream{toClient, toClient}, Stream{toServer, said})
	select {
	case <-failed:
	case <-time.After(5 * time.Second): // this machine's buffers are smaller
	}
	time.Sleep(100 * time.Millisecond) // the client is slow
	requireBytesThenReset(t, client, size)
}

func TestAResetThatAWriteMeetsLosesNothingAndStaysAReset(t *testing.T) {
	toClient, client := connected(t)
	toServer, server := connected(t)
	_, err := server.Write([]byte("last words"))
	require.NoError(t, err)
	require.NoError(t, server.SetLinger(0))
	require.NoError(t, server.Close())
	require.Eventually(t, func() bool { return tcpInfo(toServer).State == unix.BPF_TCP_CLOSE }, time.Minute, time.Millisecond)

	written, reads := make(chan struct{}), 0
	chatter := readerFunc(func(p []byte) (int, error) {
		if reads++; reads == 1 {
			return copy(p, "ping"), nil
		} else if reads == 2 {
			close(written)
		}
		return toClient.Read(p)
	})
	behind := readerFunc(func(p []byte) (int, error) {
		select {
		case <-written:
		case <-t.Context().Done():
		}
		return toServer.Read(p)
	})
	go Splice(t.Context(), Stream{toClient, chatter}, Stream{toServer, behind})
	requireBytesThenReset(t, client, 10)
}

// heldUntilAWriteFails is a side that is read only once a write to it has failed.
type heldUntilAWriteFails struct {
	*net.TCPConn
	failed context.Context
	fail   context.CancelFunc
}

func (h heldUntilAWriteFails) Write(p []byte) (int, error) {
	n, err := h.TCPConn.Write(p)
	if err != nil {
		h.fail()
	}
	return n, err
}

func (h heldUntilAWriteFails) Read(p []byte) (int, error) {
	<-h.failed.Done()
	return h.TCPConn.Read(p)
}

func TestASideThatStillSendsGetsTheLastWordsOfOneThatHasClosedAndThenFails(t *testing.T) {
	for closer := range 2 {
		toLeaver, leaver := connected(t)
		toTalker, talker := connected(t)
		_, err := leaver.Write([]byte("last words"))
		require.NoError(t, err)
		require.NoError(t, leaver.Close())
		held := heldUntilAWriteFails{TCPConn: toLeaver}
		held.failed, held.fail = context.WithCancel(t.Context())
		var sides [2]Stream
		sides[closer], sides[1-closer] = Stream{held, held}, Stream{toTalker, toTalker}
		go Splice(t.Context(), sides[0], sides[1])

		require.NoError(t, talker.SetWriteDeadline(time.Now().Add(HalfOpenTime/2)))
		for err == nil {
			_, err = talker.Write(make([]byte, 1000))
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		heard, _ := io.ReadAll(talker)
		require.Equal(t, "last words", string(heard))
	}
}
