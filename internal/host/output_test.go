package host

import (
	"bytes"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

func TestOutputEndsThoughAnotherProcessHoldsThePipe(t *testing.T) {
	t.Parallel()
	var got bytes.Buffer
	out, err := newOutputPipe(os.Getuid(), nil, &got)
	require.NoError(t, err)
	held, err := unix.FcntlInt(out.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(held)
	want := strings.Repeat("output ", 100_000)
	_, err = out.WriteString(want)
	require.NoError(t, err)
	closed := make(chan struct{})
	go func() { out.close(); close(closed) }()
	eventually(t, "it is closed", func() bool { return wait.Closed(closed) })
	require.Equal(t, want, got.String())
}

type nowhere struct{ io.Writer }

func (nowhere) Close() error { return nil }

func TestAFloodOfOutputHoldsItsWriterBack(t *testing.T) {
	t.Parallel()
	out, err := newOutputPipe(os.Getuid(), nowhere{io.Discard}, nil)
	require.NoError(t, err)
	defer out.close()
	began := time.Now()
	_, err = out.Write(make([]byte, loggedBurstBytes+loggedBytesPerSecond))
	require.NoError(t, err)
	require.Greater(t, time.Since(began), 900*time.Millisecond)
}

func TestAProgramThatItsOutputHoldsBackIsNotIdle(t *testing.T) {
	t.Parallel()
	out, err := newOutputPipe(os.Getuid(), nowhere{io.Discard}, nil)
	require.NoError(t, err)
	defer out.close()
	running := map[app.Part]*process{app.Web: {output: out}}
	require.Empty(t, busyPrinting(running))
	eventually(t, "it counts as work", func() bool {
		_, _ = out.Write(make([]byte, loggedBytesPerSecond))
		return busyPrinting(running) != ""
	})
	eventually(t, "that ends", func() bool { return busyPrinting(running) == "" })
}

func TestOutputIsNotHeldBackDuringAFreeze(t *testing.T) {
	t.Parallel()
	out, err := newOutputPipe(os.Getuid(), nowhere{io.Discard}, nil)
	require.NoError(t, err)
	defer out.close()
	defer out.hurry()()
	_, err = out.Write(make([]byte, 3*loggedBurstBytes))
	require.NoError(t, err)
	require.Nil(t, out.heldAt.Load())
}
