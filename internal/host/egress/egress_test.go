package egress

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatTheNodeHasTakenArrivesThoughItsSenderHasClosed(t *testing.T) {
	b := newBench(t, openGate)
	for _, appCloses := range []bool{true, false} {
		talker, leaver := b.connect()
		if appCloses {
			talker, leaver = leaver, talker
		}
		const size = 400_000 // more than the talker's socket takes unread
		require.NoError(t, talker.(*net.TCPConn).SetReadBuffer(64<<10))
		go func() { _, _ = leaver.Write(make([]byte, size)) }()
		heard := 0
		require.Eventually(t, func() bool {
			info, unsent := inspect(leaver)
			if info.Bytes_acked >= size && unsent == 0 {
				return true
			}
			_ = talker.SetReadDeadline(time.Now().Add(time.Millisecond))
			n, _ := talker.Read(make([]byte, 1000)) // in case the node's buffers are small
			heard += n
			return false
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, leaver.Close())

		require.NoError(t, talker.SetDeadline(time.Now().Add(time.Minute)))
		for range 5 {
			_, _ = talker.Write([]byte("ping"))
			time.Sleep(20 * time.Millisecond)
		}
		rest, err := io.ReadAll(talker)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, size, heard+len(rest))
	}
}
