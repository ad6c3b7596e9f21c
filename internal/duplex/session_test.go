package duplex

import (
	"bytes"
	"io"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASessionEndsWithItsCallerAndItsCutInputFails(t *testing.T) {
	for name, input := range map[string]io.Reader{
		"a write shows the failure": bytes.NewReader(make([]byte, 32<<20)),
		"a read shows it":           io.MultiReader(bytes.NewReader(make([]byte, 200_000)), iotest.ErrReader(syscall.ECONNRESET)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			toCaller, caller := connected(t)
			toServer, server := connected(t)
			require.NoError(t, toServer.SetWriteBuffer(400_000))
			require.NoError(t, server.SetReadBuffer(32<<10))
			if _, failsToWrite := input.(*bytes.Reader); failsToWrite {
				require.NoError(t, caller.Close())
			}
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				SpliceSession(t.Context(), Stream{toCaller, input}, Stream{toServer, readerFunc(func(p []byte) (int, error) {
					time.Sleep(20 * time.Millisecond)
					return copy(p, "ping"), toServer.SetNoDelay(true) // which fails once it is closed
				})})
			}()
			select {
			case <-ended:
			case <-time.After(HalfOpenTime / 2):
				require.Fail(t, "the session waits for its server to read")
			}
			_, err := io.Copy(io.Discard, server)
			require.ErrorIs(t, err, syscall.ECONNRESET)
		})
	}
}

func TestASessionOutlastsTheFailureOfItsServerWhileTheCallerHasMoreToRead(t *testing.T) {
	t.Parallel()
	const size = 200_000
	toCaller, caller := connected(t)
	toServer, _ := connected(t)
	require.NoError(t, toCaller.SetWriteBuffer(2*size))
	require.NoError(t, caller.SetReadBuffer(32<<10))
	said := io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(syscall.ECONNRESET))
	go SpliceSession(t.Context(), Stream{toCaller, toCaller}, Stream{toServer, said})
	time.Sleep(orphanTime + time.Second/2) // the caller is slow
	requireBytesThenReset(t, caller, size)
}

func TestASlowServerGetsAllFromACallerThatWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	const size = 32 << 20
	toCaller, caller := connected(t)
	toServer, server := connected(t)
	go SpliceSession(t.Context(), Stream{toCaller, toCaller}, Stream{toServer, toServer})
	go func() {
		_, _ = caller.Write(make([]byte, size)) // the count below shows a failure
		_ = caller.CloseWrite()
	}()
	for began := time.Now(); time.Since(began) < orphanTime*3/2; time.Sleep(20 * time.Millisecond) {
		_, err := server.Write([]byte("+OK"))
		require.NoError(t, err)
	}
	got, err := io.Copy(io.Discard, server)
	require.NoError(t, err)
	require.EqualValues(t, size, got)
}

func TestACallerThatClosesOnUnreadRepliesLosesInputWithNoSessionToo(t *testing.T) {
	server, caller := connected(t)
	_, err := server.Write([]byte("+OK"))
	require.NoError(t, err)
	require.NoError(t, caller.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	sent, _ := caller.Write(make([]byte, 64<<20)) // as much as the kernel takes
	require.NoError(t, caller.Close())
	got, err := io.Copy(io.Discard, server)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Less(t, got, int64(max(sent, 1)))
}
