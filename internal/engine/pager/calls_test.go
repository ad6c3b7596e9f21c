package pager_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
)

func TestALargeProcessForksAndRemapsAsIfItHadNotSlept(t *testing.T) {
	t.Parallel()
	program := compile(t, "forks")
	for _, mode := range []string{"plain", "timed", "fresh", "busy", "remaps"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			requireOkWithAndWithoutASleep(t, program, mode)
		})
	}
}

func TestACallThatFailsTakesNoPage(t *testing.T) {
	t.Parallel()
	program := compile(t, "refused")
	for _, args := range [][]string{{"sealed"}, {"limited"}, {"sealed", "scattered"}, {"limited", "scattered"}} {
		t.Run(strings.Join(args, " "), func(t *testing.T) {
			t.Parallel()
			s := boot(t, append([]string{program}, args...)...)
			s.cycleOffTheClock()
			require.Equal(t, "ok", s.Ask("go"))
			s.cycleOffTheClock()
			require.Equal(t, "ok", s.Ask("go"), "what was not read is in the next image")
		})
	}
}

func TestThreadsThatMoveIntoEachOthersRoomKeepTheirPages(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "movers"))
	for range 3 {
		s.cycleOffTheClock()
		require.Equal(t, "ok", s.Ask("move"))
	}
	require.Equal(t, "ok", s.Ask("check"))
}

func TestAPrivateFileMappingStaysOne(t *testing.T) {
	t.Parallel()
	program := compile(t, "patched")
	for _, file := range []string{"named", "memfd"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			s := boot(t, program, file)
			for range 3 {
				require.Equal(t, "ok", s.Ask("go"))
				s.Cycle()
			}
		})
	}
}

// The kernel does not wait for the pager on behalf of a thread that is exiting.
func TestRobustMutexesThatWereHeldThroughASleepOutliveTheirOwner(t *testing.T) {
	t.Parallel()
	requireOkWithAndWithoutASleep(t, compile(t, "robust"))
}

func TestATreeThatCallsOnThePagerWithoutEndLosesItsPriorityAndIsStillServed(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "events"), "madvise", "2000")
	s.Cycle()
	for deadline := time.Now().Add(time.Minute); s.Pager.IsUrgent(); {
		require.True(t, time.Now().Before(deadline), "it is still served first")
		require.Equal(t, "ok", s.Ask("go"))
	}
	for range 2 {
		require.Equal(t, "ok", s.Ask("go"))
	}
}

func TestAForkHasTheMovesThatCameBeforeItAndNoOthers(t *testing.T) {
	t.Parallel()
	program := compile(t, "bystanders")
	for _, mode := range []string{"fork", "fork-moves"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			requireOkWithAndWithoutASleep(t, program, mode)
		})
	}
}

// overtakeMove has testdata/room.c report the later of two moves first.
func overtakeMove(t *testing.T) *subject {
	s := boot(t, compile(t, "room"))
	s.cycleOffTheClock()
	require.Equal(t, "armed", s.Ask("arm"))
	defer s.Pager.Stall()()
	s.Send("go")
	awaitCall(t, unix.SYS_MREMAP, func() int { return childOf(s.Init.PID()) })
	return s
}

func TestMovesAreKeptInOrderWhileAChildHasTheSameAddressSpace(t *testing.T) {
	t.Parallel()
	require.Equal(t, "ok", overtakeMove(t).Line())
}

func TestAWakeLoadsEverythingIfTheKernelHidesWhereThreadsWait(t *testing.T) {
	t.Cleanup(pager.HideReports())
	s := boot(t, compile(t, "room"))
	s.cycleOffTheClock()
	require.Zero(t, s.Pager.PendingPages())
	require.Equal(t, "armed", s.Ask("arm"))
	defer s.Pager.Stall()() // its moves wait for nobody
	require.Equal(t, "ok", s.Ask("go"))
}
