package duplex

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/known"
)

func TestASlowServerGetsAllThatASessionsCallerSent(t *testing.T) {
	t.Parallel()
	const size = 32 << 20
	toCaller, caller := connected(t)
	toServer, server := connected(t)
	require.NoError(t, caller.Close())
	go SpliceSession(t.Context(), Stream{toCaller, bytes.NewReader(make([]byte, size))}, Stream{toServer, toServer})
	for began := time.Now(); time.Since(began) < 2*orphanTime; time.Sleep(20 * time.Millisecond) {
		_, _ = server.Write([]byte("+OK")) // the count below shows a reset
	}
	got, _ := io.Copy(io.Discard, server)
	known.Race(t, "tunnel-drops-unread-input", func(t known.T) { require.EqualValues(t, size, got) })
}

func TestAReaderThatTakesNothingForHalfAnHourIsGivenUp(t *testing.T) {
	var reader progress
	full, began := unix.TCPInfo{Bytes_acked: 4 << 20, Snd_mss: 1400}, time.Now()
	require.Zero(t, reader.stillFor(full, began))
	still := reader.stillFor(full, began.Add(time.Hour/2))
	known.Bug(t, "stalled-client-holds-much", func(t known.T) { require.GreaterOrEqual(t, still, HalfOpenTime) })
}
