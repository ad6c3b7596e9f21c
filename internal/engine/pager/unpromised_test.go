package pager_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// docs/compatibility.md states both differences.

func TestMappingsFromBeforeAndAfterASleepMoveOneByOne(t *testing.T) {
	t.Parallel()
	program := compile(t, "unpromised")
	require.Equal(t, "joined, ok", boot(t, program, "join").Ask(""), "without a sleep")
	s := boot(t, program, "join")
	s.cycleOffTheClock()
	require.Equal(t, "EFAULT, ok", s.Ask(""))
}

func TestAForkDuringADiscardFindsEachPageOldOrEmpty(t *testing.T) {
	t.Parallel()
	requireOkWithAndWithoutASleep(t, compile(t, "unpromised"), "discard")
}
