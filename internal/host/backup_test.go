package host

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

// shutGate refuses output once the program that wrote it has ended.
type shutGate struct {
	s   *testStack
	err error
}

func (g shutGate) Write([]byte) (int, error) {
	eventually(g.s.t, "the program has ended", func() bool { return len(g.s.pids("pg_dump")) == 0 })
	return 0, g.err
}

func TestOutputThatIsNotDeliveredFailsTheCall(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	gate := shutGate{s, errors.New("no quorum")}
	_, err := s.DumpDatabase(s.context(), gate, io.Discard)
	require.ErrorIs(t, err, gate.err)
	_, err = s.Run(s.context(), RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: shell("echo a dump"), Stdout: gate})
	require.ErrorIs(t, err, gate.err)
}

func TestABootForACommandRemovesAnInterruptedRestoresCluster(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	left := filepath.Join(s.volume[app.DB], "restoring")
	require.NoError(t, os.Mkdir(left, 0o755))
	s.mustRun("true")
	require.NoDirExists(t, left)
}

func TestStalledInputEndsARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, feed := io.Pipe()
		defer feed.Close()
		go func() {
			for range 3 {
				time.Sleep(stallLimit - time.Second)
				_, _ = feed.Write([]byte("slow "))
			}
		}()
		got, err := io.ReadAll(interruptible(t.Context(), input))
		require.ErrorIs(t, err, errStalled)
		require.Equal(t, "slow slow slow ", string(got))
	})
}
