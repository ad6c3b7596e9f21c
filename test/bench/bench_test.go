// Package bench_test runs the benchmark at a tiny size, for what it checks and not for its timings.
package bench_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/bench"
	"tidewell/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// requireNoMiss runs scenarios, and wants the given number of samples in each series.
func requireNoMiss(t *testing.T, runtimes, scenarios []string, want map[string]int) {
	results, err := bench.Run(t.Context(), bench.Config{
		Scenarios: scenarios, Runtimes: runtimes, Binary: harness.Binary(t, false), Dir: t.TempDir(), Nodes: 3,
		HeapMB: 8, DBMB: 1, CacheMB: 1, Stacks: 3, Lighter: 1, Wakes: 3, HotWakes: 3, Window: 2 * time.Second, Follow: time.Second, Rate: 4,
	}, t.Output())
	require.NoError(t, err)
	for _, series := range results.Series {
		for _, sample := range series.Samples {
			require.Empty(t, sample.Miss, "%s: %s", series.Name, sample.Detail)
		}
		if count, ok := want[series.Name]; ok {
			require.Len(t, series.Samples, count, series.Name)
			delete(want, series.Name)
		}
	}
	require.Empty(t, want)
}

func TestEveryWakeIsCountedAndRight(t *testing.T) {
	requireNoMiss(t, []string{"node"}, []string{"unseen", "storm"}, map[string]int{"unseen": 3, "storm": 3})
}
