package pager_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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

func requireOkWithAndWithoutASleep(t *testing.T, argv ...string) {
	require.Equal(t, "ok", boot(t, argv...).Ask("go"), "without a sleep")
	s := boot(t, argv...)
	s.cycleOffTheClock()
	require.Equal(t, "ok", s.Ask("go"))
}
