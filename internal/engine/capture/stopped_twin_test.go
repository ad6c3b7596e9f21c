package capture_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/proc"
)

// The twin is never traced. It gets what Ctrl-Z and fg would give it.
func TestAWaitEndsAsItDoesAfterSIGSTOPAndSIGCONT(t *testing.T) {
	t.Parallel()
	program := compile(t, "stopped")
	survey := func(t *testing.T, part *capturetest.Part) { require.NoError(t, part.Survey(t.Context())) }
	sleep := func(_ *testing.T, part *capturetest.Part) { part.Cycle() }
	ignoredAtWake := func(t *testing.T, part *capturetest.Part) { cycleWithSignal(t, part, unix.SIGCHLD) }
	for name, c := range map[string]struct {
		call, pending int
		disturb       func(*testing.T, *capturetest.Part)
	}{
		"epoll_wait at a survey":                 {unix.SYS_EPOLL_WAIT, 0, survey},
		"epoll_wait at a sleep":                  {unix.SYS_EPOLL_WAIT, 0, sleep},
		"epoll_pwait at a wake's ignored signal": {unix.SYS_EPOLL_PWAIT, 0, ignoredAtWake},
		"epoll_pwait with a masked signal":       {unix.SYS_EPOLL_PWAIT, 1, survey},
		"ppoll with a masked signal":             {unix.SYS_PPOLL, 1, survey},
		"pselect with a masked signal":           {unix.SYS_PSELECT6, 1, survey},
		"sigsuspend with a masked signal":        {unix.SYS_RT_SIGSUSPEND, 1, survey},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var interrupted, handled [2]int // the twin's, then ours
			for i, disturb := range []func(*testing.T, *capturetest.Part){stopAndContinue, c.disturb} {
				part := bootReady(t, program, strings.Fields(name)[0])
				awaitMainCall(t, part, c.call)
				for range c.pending {
					require.NoError(t, part.Init.Signal(unix.SIGUSR1))
				}
				require.Equal(t, "interrupted 0, handled 0", part.Ask(""))
				disturb(t, part)
				count := func() bool {
					_, _ = fmt.Sscanf(part.Ask(""), "interrupted %d, handled %d", &interrupted[i], &handled[i])
					return interrupted[i]+handled[i] > 0
				}
				require.Eventually(t, count, patience, tick)
				awaitMainCall(t, part, c.call)
				count()
			}
			require.Equal(t, [2]int{c.pending, c.pending}, handled)
			require.LessOrEqual(t, interrupted[1], interrupted[0], "a wait without a timeout is repeated where the twin's fails")
		})
	}
}

func stopAndContinue(t *testing.T, part *capturetest.Part) {
	require.NoError(t, part.Init.Signal(unix.SIGSTOP))
	require.Eventually(t, func() bool {
		status, _ := proc.Read(part.Init.PID(), fmt.Sprintf("root/proc/%d/status", part.Init.MainPID()))
		return strings.Contains(status, "T (stopped)")
	}, patience, tick)
	require.NoError(t, part.Init.Signal(unix.SIGCONT))
}
