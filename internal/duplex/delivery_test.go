package duplex

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAReaderThatIsFullHasTimeToReadWhatItHolds(t *testing.T) {
	const later = 2 * time.Hour
	for name, c := range map[string]struct {
		info    unix.TCPInfo
		excused time.Duration
	}{
		"it has vanished":     {unix.TCPInfo{Bytes_acked: 1e9, Snd_wnd: 60_000, Snd_mss: 1400}, 0},
		"it holds little":     {unix.TCPInfo{Bytes_acked: 100_000, Snd_mss: 1400}, 100 * time.Second},
		"it may hold much":    {unix.TCPInfo{Bytes_acked: 1 << 60, Snd_wnd: 100, Snd_mss: 1400}, time.Hour},
		"it is no TCP socket": {},
	} {
		var reader progress
		began := time.Now()
		require.Zero(t, reader.stillFor(c.info, began), name)
		require.Equal(t, later-c.excused, reader.stillFor(c.info, began.Add(later)), name)
		c.info.Bytes_acked++
		require.Zero(t, reader.stillFor(c.info, began.Add(later)), name)
	}
}

// endingConn says when it is told of the end, and fails that with err, if it is set.
type endingConn struct {
	*net.TCPConn
	told  chan struct{}
	err   error
	bound func()
}

func (c endingConn) CloseWrite() error {
	defer close(c.told)
	if c.err != nil {
		return c.err
	}
	return c.TCPConn.CloseWrite()
}

// SetReadDeadline says when reads are bounded, as they are once the end has been passed on.
func (c endingConn) SetReadDeadline(time.Time) error {
	c.bound()
	return nil
}

func TestLastWordsThatAreUnsentOutlastTheLimitsOfAnEnd(t *testing.T) {
	const size = 100_000
	for name, c := range map[string]struct{ read, end error }{
		"the reader was silent for too long": {read: os.ErrDeadlineExceeded},
		"the farewell of TLS found no room":  {end: os.ErrDeadlineExceeded},
	} {
		toLeaver, _ := connected(t)
		toReader, reader := connected(t)
		require.NoError(t, toReader.SetWriteBuffer(4*size))
		require.NoError(t, reader.SetReadBuffer(size/4))
		bounded, bound := context.WithCancel(t.Context())
		ending := endingConn{toReader, make(chan struct{}), c.end, bound}
		silence := readerFunc(func(p []byte) (int, error) {
			if c.read == nil {
				return toReader.Read(p)
			}
			<-bounded.Done()
			return 0, c.read
		})
		go Splice(t.Context(), Stream{ending, silence}, Stream{toLeaver, bytes.NewReader(make([]byte, size))})
		<-ending.told
		time.Sleep(200 * time.Millisecond) // the reader is slow
		_, err := reader.Write([]byte("ping"))
		require.NoError(t, err)
		heard, _ := io.Copy(io.Discard, reader)
		require.EqualValues(t, size, heard, name)
	}
}
