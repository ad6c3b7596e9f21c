package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorsAreListedAsLinuxDoes(t *testing.T) {
	for want, numbers := range map[string][]int{"7\n": {7}, "0-3\n": {0, 1, 2, 3}, "0,2-3,9\n": {0, 2, 3, 9}} {
		require.Equal(t, want, inRanges(numbers))
	}
	for cpus, want := range map[float64]int{0: len(nodeProcessors), 0.1: 1, 1: 1, 1.5: min(2, len(nodeProcessors)), 1e30: len(nodeProcessors)} {
		require.Equal(t, want, Limits{CPUs: cpus}.Processors(), cpus)
	}
	require.Equal(t, min(2, len(nodeProcessors)), Limits{MemoryBytes: 300 << 20}.Processors())
	require.Equal(t, min(3, len(nodeProcessors)), Limits{MemoryBytes: 300 << 20, CPUs: 3}.Processors())
}
