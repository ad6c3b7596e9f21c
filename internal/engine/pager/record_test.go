package pager_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/trace"
	"tidewell/internal/lab/replay"
)

func TestRecordedWakesCanBeReplayed(t *testing.T) {
	t.Parallel()
	const wakes, routePages = 3, 200 // a denser route comes in windows, and takes more wakes to learn
	s, folder := bootHeap(t), t.TempDir()
	s.Sleep()
	for range wakes {
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.TraceDir = folder + "/app" }))
		served, done := s.Pager, s.Pager.Attend("/route")
		s.do("read", 1, routePages)
		done()
		s.Sleep()
		served.Close()
	}
	traces, err := trace.Read(folder + "/app")
	require.NoError(t, err)
	require.Len(t, traces, wakes)
	require.InDelta(t, routePages, len(traces[wakes-1].Faults), routePages/10, "nothing is read ahead")

	costs, best := replay.Run(traces, "present", replay.Machines["quiet"]), replay.Run(traces, "hindsight", replay.Machines["quiet"])
	require.Less(t, costs[wakes-1].First, costs[0].First/4, "the route is learned")
	for i := range costs {
		require.LessOrEqual(t, best[i].First, costs[i].First)
	}
	var report strings.Builder
	require.NoError(t, replay.Report(&report, []string{folder}, "app", replay.Machines["storm"]))
	require.Regexp(t, `present +3 `, report.String())
	require.ErrorContains(t, replay.Report(&report, []string{folder}, "db", replay.Machines["storm"]), "has no traces of the db")
}
