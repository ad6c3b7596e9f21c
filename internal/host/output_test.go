package host

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/host/advice"
	"tidewell/internal/host/applog"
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

func TestAFloodOfOutputHoldsNobodyBack(t *testing.T) {
	t.Parallel()
	log := applog.NewStore(t.TempDir()).Open("shop.1")
	defer log.Close()
	out, err := newOutputPipe(os.Getuid(), log.Writer("web"), nil)
	require.NoError(t, err)
	defer out.close()
	out.adviseIn(log, advice.ForApp(advice.Place{}))
	require.NoError(t, out.SetWriteDeadline(time.Now().Add(30*time.Second)))
	megabyte := bytes.Repeat([]byte("retry 1\n"), 1<<17)
	for range 256 {
		_, err = out.Write(megabyte)
		require.NoError(t, err)
	}
}

func TestAFloodOfOutputIsNotSearchedForAdvice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := applog.NewStore(t.TempDir()).Open("shop.1")
		defer log.Close()
		var out outputPipe
		out.adviseIn(log, advice.ForApp(advice.Place{}))
		sign := []byte("permission denied to create database\n")
		require.Empty(t, out.advise(bytes.Repeat([]byte("retry 1\n"), advisedBurstBytes/8)))
		require.Empty(t, out.advise(sign))
		time.Sleep(time.Second)
		require.NotEmpty(t, out.advise(sign))
	})
}
