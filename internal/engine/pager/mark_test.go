package pager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// inBothSizes runs a test on a program that is marked as it wakes, and on one that is marked as it forks.
func inBothSizes(t *testing.T, name string, test func(t *testing.T, program string)) {
	t.Parallel()
	for size, names := range map[string][]string{"small": {name}, "large": {name, "ballast"}} {
		t.Run(size, func(t *testing.T) {
			t.Parallel()
			test(t, compile(t, names...))
		})
	}
}

func wakeLargeForker(t *testing.T, mode string) *subject {
	t.Parallel()
	s := boot(t, compile(t, "forks", "ballast"), mode)
	s.cycleOffTheClock()
	return s
}

func TestALargeProcessIsMarkedOnlyWhenItForks(t *testing.T) {
	s := wakeLargeForker(t, "plain")
	require.False(t, s.Pager.Marked())
	require.Equal(t, "ok", s.Ask("go"))
	require.True(t, s.Pager.Marked())
}

func TestMarkingGetsThroughAnotherThreadsDiscards(t *testing.T) {
	s := wakeLargeForker(t, "busy")
	began := time.Now()
	require.Equal(t, "ok", s.Ask("go"))
	t.Log("the fork took", time.Since(began))
}

func TestAForkThatASignalCouldCutShortIsNotHeld(t *testing.T) {
	s := wakeLargeForker(t, "timed")
	require.True(t, s.Pager.FiltersApart(), "its child's forks are held")
	s.Cycle()
	require.Equal(t, "ok", s.Ask("go"))
}

func TestAForkThatSlipsPastTheFilterIsKilledBeforeItReads(t *testing.T) {
	s := wakeLargeForker(t, "fresh")
	s.Send("go")
	require.Eventually(t, func() bool { return s.Pager.Err() != nil }, time.Minute, time.Millisecond)
	require.ErrorContains(t, s.Pager.Err(), "forked from code")
	<-s.Init.Done()
}
