package pager_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture/capturetest"
)

// The node is still taking the faults of a file's pages when memory that has not come in takes their place.
func TestAPagerClosesThoughMemoryWasMovedOverAFileThatItReads(t *testing.T) {
	t.Parallel()
	program, content := compile(t, "covers"), make([]byte, 60*megabyte)
	_, _ = rand.Read(content)
	path := filepath.Join(capturetest.Folder(t), "table")
	require.NoError(t, os.WriteFile(path, content, 0o644))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())
	for _, exitAfterUS := range []string{"0", "1000", "5000"} {
		part := capturetest.Boot(t, "/", program, path)
		require.Equal(t, "ready", part.Line())
		part.Cycle()
		require.Equal(t, "done", part.Ask("read"))
		part.Sleep()
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		part.Send(exitAfterUS)
		part.Wake()
		require.Equal(t, "moved", part.Line())
		<-part.Init.Done()
		closed := make(chan struct{})
		go func() {
			part.Pager.Close()
			close(closed)
		}()
		select {
		case <-closed:
		case <-time.After(time.Minute):
			require.FailNow(t, "the pager does not close")
		}
	}
}
