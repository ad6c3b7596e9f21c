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

// tiny returns the least run of some scenarios.
func tiny(t *testing.T, runtimes []string, scenarios ...string) bench.Config {
	return bench.Config{
		Scenarios: scenarios, Runtimes: runtimes, Binary: harness.Binary(t, false), Dir: harness.TempDir(t), Nodes: 3,
		HeapMB: 8, DBMB: 1, CacheMB: 1, Stacks: 3, Lighter: 1, Wakes: 3, HotWakes: 3, Window: 2 * time.Second, Follow: time.Second, Rate: 4,
	}
}

// requireNoMiss wants the given number of samples in each series, and returns the score's values.
func requireNoMiss(t *testing.T, config bench.Config, want map[string]int) (scores []float64) {
	results, err := bench.Run(t.Context(), config, t.Output())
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
	for _, figure := range results.Figures {
		if figure.Name == results.Score {
			scores = figure.Values
		}
	}
	return scores
}

func TestEveryWakeIsCountedAndRight(t *testing.T) {
	config := tiny(t, []string{"node"}, "unseen", "storm")
	config.Floor = 1
	requireNoMiss(t, config, map[string]int{"unseen": 3, "storm": 3, "storm, awake": 3})
}
