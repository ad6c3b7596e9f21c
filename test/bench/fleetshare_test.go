package bench_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/report"
)

func tinyShare(t *testing.T) bench.Config {
	config := tiny(t, []string{"node"}, report.FleetShare)
	config.Stacks, config.Idle, config.OwnTimer = 1, 2*time.Second, true
	config.FleetShare = bench.FleetShare{Rounds: 2, Awake: 1, Registered: 2, RenewWithin: 5 * time.Second}
	return config
}

// requireTwoRounds wants each of three nodes' sleeper woken after the deploy, and from a renewed image.
func requireTwoRounds(t *testing.T, results *report.Report) {
	require.Equal(t, []string{"on one machine"}, results.Terms.Unfit)
	require.Contains(t, results.Terms.Shortened, "--stacks=1")
	require.NotEmpty(t, results.Terms.Harder)
	require.Len(t, results.Terms.Planned, 1)
	tags := map[string]int{}
	for _, sample := range samplesOf(t, results, report.FleetShare) {
		require.Empty(t, sample.Miss, sample.Detail)
		for _, tag := range sample.Tags {
			tags[tag]++
		}
	}
	for tag, want := range map[string]int{"node": 6, report.AfterDeploy: 3, report.AfterRenewal: 3, report.HotNode: 2, report.SixAtOnce: 1} {
		require.Equal(t, want, tags[tag], tag)
	}
	for _, sample := range samplesOf(t, results, report.FleetShare+": awake stacks") {
		require.Empty(t, sample.Miss, sample.Detail)
	}
}

func samplesOf(t *testing.T, results *report.Report, name string) []report.Sample {
	at := slices.IndexFunc(results.Series, func(s *report.Series) bool { return s.Name == name })
	require.NotEqual(t, -1, at, name)
	return results.Series[at].Samples
}

func TestFleetShareWakesAfterTheDeployAndAfterARenewal(t *testing.T) {
	results, err := bench.Run(t.Context(), tinyShare(t), t.Output())
	require.NoError(t, err)
	requireTwoRounds(t, results)
}
