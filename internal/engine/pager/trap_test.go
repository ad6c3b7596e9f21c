package pager_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/proc"
)

func TestMappingsThatAreReplacedWithoutAnEventHoldTheRightPages(t *testing.T) {
	t.Parallel()
	program := compile(t, "silent")
	for _, call := range []string{"remap_file_pages", "shmat"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			requireOkWithAndWithoutASleep(t, program, call)
		})
	}
}

// Go preempts with SIGURG, and a node gets SIGCHLD.
func TestHeldCallsAreServedWhileTheNodeGetsSignals(t *testing.T) {
	s := boot(t, compile(t, "remap"))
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
	s := boot(t, compile(t, "remap"), "timed")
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
