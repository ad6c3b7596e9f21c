package pager_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/proc"
	"tidewell/internal/known"
)

func TestCallsThatCannotBeFollowedFailAlikeUnderSignalsAndChangeNothing(t *testing.T) {
	t.Parallel()
	program := compile(t, "unmarked")
	for _, memory := range []string{"shared", "scattered"} {
		s := boot(t, program, memory)
		s.cycleOffTheClock()
		results := s.Ask("")
		require.Equal(t, "ENOMEM ENOMEM ENOMEM whole", results, memory)
		known.Bug(t, "rare-memory-calls-fail", func(t known.T) { require.NotContains(t, results, "ENOMEM") })
	}
}

// After each line it syncs under a fast timer whose handler restarts calls.
const syncer = `
import ctypes, os, signal, sys
syncfs, folder = ctypes.CDLL(None).syncfs, os.open("/tmp", 0)
signal.signal(signal.SIGALRM, lambda *_: None), signal.siginterrupt(signal.SIGALRM, False)
print("ready")
for _ in sys.stdin:
    signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
    print("failed" if any(syncfs(folder) for _ in range(200)) else "ok")`

// Go preempts with SIGURG, and a node gets SIGCHLD.
func TestHeldCallsAreServedWhileTheNodeGetsSignals(t *testing.T) {
	s := boot(t, "/usr/bin/python3", "-uc", syncer)
	s.Cycle()
	go func() {
		for t.Context().Err() == nil {
			tids, _ := proc.List(os.Getpid(), "task")
			for i := range 20 * len(tids) {
				_ = unix.Tgkill(os.Getpid(), tids[i%len(tids)], unix.SIGURG) // the thread may have ended
			}
		}
	}()
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		require.Equal(t, "ok", s.Ask(""))
	}
}

func TestNoSignalFailsACallOnSharedMemoryThatWasLoadedFirst(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "remap"))
	s.Sleep()
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.LoadShared = true }))
	require.Equal(t, "ok", s.Ask(""))
}

func requireOkWithAndWithoutASleep(t *testing.T, argv ...string) {
	require.Equal(t, "ok", boot(t, argv...).Ask("go"), "without a sleep")
	s := boot(t, argv...)
	s.cycleOffTheClock()
	require.Equal(t, "ok", s.Ask("go"))
}
