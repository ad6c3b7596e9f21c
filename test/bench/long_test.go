//go:build long

package bench_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/examples"
	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/report"
	"tidewell/test/harness"
)

func TestEveryRuntimeWakesAndBoots(t *testing.T) {
	requireNoMiss(t, tiny(t, []string{"node", "python", "go"}, "lone", "peers"), map[string]int{"lone": 3, "peer: whole image": 1, "peer: cold boot": 1})
}

func TestEveryHeapIsSweptRight(t *testing.T) {
	for _, heap := range []string{"", "-text", "-objects"} {
		config := tiny(t, []string{"node" + heap, "python" + heap, "go" + heap, "java" + heap, "ruby" + heap}, "sweep")
		config.Stacks, config.Wakes = 5, 15
		requireNoMiss(t, config, map[string]int{"sweep": 5})
	}
}

func TestRealAppsSleepOnTheirOwnTimers(t *testing.T) {
	config := tiny(t, []string{"redmine", "miniflux", "gitea", "ruby-forked"}, "variety")
	config.HotWakes, config.Idle, config.OwnTimer = 6, 3*time.Second, true // with one stack on a cool node, enough for one to be saved in the storm
	requireNoMiss(t, config, map[string]int{"variety": 7, "variety: before the storm": 1})
}

func TestAnothersClusterNeedsOnlyBuiltApps(t *testing.T) {
	c, meter := harness.Start(t, harness.Options{}), httptest.NewServer(http.HandlerFunc(bench.ServeMeter))
	defer meter.Close()
	config := tiny(t, []string{"go"}, "small", "cycle")
	config.API, config.Token, config.Apps, config.Meters = c.Nodes[0].API, c.Token, t.TempDir(), []string{meter.Listener.Addr().String()}
	config.Burst, config.Rest = []int{3}, time.Second
	require.NoError(t, examples.Unpack(t.Context(), "go", filepath.Join(config.Apps, "go")))
	t.Setenv("PATH", "")
	require.Len(t, requireNoMiss(t, config, map[string]int{"small": 3, "cycle": 3}), 1)
}

func TestSweepReadsAndCollects(t *testing.T) {
	config := tiny(t, []string{"python-objects-forked"}, "sweep")
	config.Stacks, config.Wakes = 1, 6
	require.Len(t, requireNoMiss(t, config, map[string]int{"sweep": 2, "sweep: the wakes between": 4}), 2)
}

func TestCycleCountsEachRound(t *testing.T) {
	config := tiny(t, []string{"node-text"}, "cycle")
	config.Burst, config.Wakes = []int{2}, 4
	rounds := requireNoMiss(t, config, map[string]int{"cycle": 4})
	require.Len(t, rounds, 2)
	require.Positive(t, slices.Min(rounds))
}

func TestAnOverloadedAppFailsNoNeighbour(t *testing.T) {
	config := tiny(t, []string{"node"}, "overload")
	config.Flood = 6 * time.Second
	requireNoMiss(t, config, map[string]int{"calm": 3})
}

func TestGoodputIsCountedAtEachLoad(t *testing.T) {
	config := tiny(t, []string{"node"}, "goodput")
	config.Sleepers, config.Idle, config.OwnTimer, config.Flood, config.Loads = 6, time.Second, true, 6*time.Second, []float64{0.5, 2}
	results, err := bench.Run(t.Context(), config, t.Output())
	require.NoError(t, err)
	require.Zero(t, results.Count(report.Failed)+results.Count(report.Cold))
	require.True(t, slices.ContainsFunc(results.Series, func(s *report.Series) bool { return s.Name == "at 2x"+report.Next }))
}
