//go:build long

package bench_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/report"
)

func TestRollingRefusesNothingAndBootsForNoVisitor(t *testing.T) {
	config := tinyShare(t)
	config.Scenarios, config.RenewWithin = []string{report.Rolling}, 30*time.Second
	results, err := bench.Run(t.Context(), config, t.Output())
	require.NoError(t, err)
	for _, series := range []string{report.Rolling, report.RollingAwake} {
		var tags []string
		for _, sample := range samplesOf(t, results, series) {
			require.Empty(t, sample.Miss, sample.Detail)
			tags = append(tags, sample.Tags...)
		}
		require.Subset(t, tags, []string{report.KernelPatch, report.LibcUpdate})
	}
	at := slices.IndexFunc(results.Figures, func(f *report.Figure) bool { return f.Name == "apps that the libc update renewed" })
	require.Equal(t, []float64{6}, results.Figures[at].Values)
}
