package pager_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
