package pager_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestMappingsFromBeforeAndAfterASleepMoveOneByOne(t *testing.T) {
	t.Parallel()
	program := compile(t, "unpromised")
	require.Equal(t, "joined, ok", boot(t, program, "join").Ask(""), "without a sleep")
	s := boot(t, program, "join")
	s.cycleOffTheClock()
	answer := s.Ask("")
	require.Contains(t, []string{"joined, ok", "EFAULT, ok"}, answer)
	known.Bug(t, "mremap-after-wake", func(t known.T) { require.Equal(t, "joined, ok", answer) })
}

func TestAMoveOfMappingsFromBeforeAndAfterASleepLosesNoByte(t *testing.T) {
	t.Parallel()
	program := compile(t, "unpromised")
	require.Equal(t, "together, ok", boot(t, program, "move").Ask(""), "without a sleep")
	s := boot(t, program, "move")
	s.cycleOffTheClock()
	answer := s.Ask("")
	require.Contains(t, []string{"together, ok", "apart, ok"}, answer)
	known.Race(t, "mremap-after-wake", func(t known.T) { require.Equal(t, "together, ok", answer) }) // from Linux 6.17
}

func TestAForkDuringADiscardFindsEachPageOldOrEmpty(t *testing.T) {
	t.Parallel()
	requireOkWithAndWithoutASleep(t, compile(t, "unpromised"), "discard")
}

func TestAForkFindsADiscardWholeOrNotBegun(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "unpromised"), "discard-whole")
	s.cycleOffTheClock()
	known.Race(t, "fork-splits-discard", func(t known.T) { require.Equal(t, "ok", s.Ask("")) })
}

func TestNoSignalFailsASync(t *testing.T) {
	t.Parallel()
	s := boot(t, "/usr/bin/python3", "-uc", `
import ctypes, os, signal
libc, folder = ctypes.CDLL(None), os.open("/tmp", os.O_RDONLY)
signal.signal(signal.SIGALRM, lambda *_: None)
print("ready")
input()
signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)
print(any(libc.syncfs(folder) for _ in range(3000)))
input()`)
	s.Cycle()
	known.Bug(t, "held-sync-interrupted", func(t known.T) { require.Equal(t, "False", s.Ask("")) })
}
