package duplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/known"
)

func TestAReaderThatTakesNothingForHalfAnHourIsGivenUp(t *testing.T) {
	var reader progress
	full, began := unix.TCPInfo{Bytes_acked: 4 << 20, Snd_mss: 1400}, time.Now()
	require.Zero(t, reader.stillFor(full, began))
	still := reader.stillFor(full, began.Add(time.Hour/2))
	known.Bug(t, "stalled-client-holds-much", func(t known.T) { require.GreaterOrEqual(t, still, HalfOpenTime) })
}
