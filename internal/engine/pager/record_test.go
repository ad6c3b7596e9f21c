package pager_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/trace"
	"tidewell/internal/known"
	"tidewell/internal/lab/replay"
)

func TestRecordedWakesCanBeReplayed(t *testing.T) {
	t.Parallel()
	// A denser route comes in windows, and takes more wakes to learn.
	for routePages, wakes := range map[int]int{200: 3, 400: 5} {
		t.Run(strconv.Itoa(routePages), func(t *testing.T) {
			t.Parallel()
			recordAndReplay(t, routePages, wakes)
		})
	}
}

func recordAndReplay(t *testing.T, routePages, wakes int) {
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
	require.InDelta(t, routePages, len(traces[wakes-1].Faults), float64(routePages)/10, "nothing is read ahead")

	costs, best := replay.Run(traces, "present", replay.Machines["quiet"]), replay.Run(traces, "hindsight", replay.Machines["quiet"])
	require.Less(t, costs[wakes-1].First, costs[0].First/4, "the route is learned")
	if wakes > 3 {
		known.Bug(t, "wake-target-missed", func(t known.T) {
			require.InDelta(t, routePages, len(traces[2].Faults), float64(routePages)/10, "in its third wake")
			require.Less(t, costs[2].First, costs[0].First/4, "by its third wake")
		})
	}
	for i := range costs {
		require.LessOrEqual(t, best[i].First, costs[i].First)
	}
	var report strings.Builder
	require.NoError(t, replay.Report(&report, []string{folder}, "app", replay.Machines["storm"]))
	require.Regexp(t, `present +`+strconv.Itoa(wakes)+` `, report.String())
	require.ErrorContains(t, replay.Report(&report, []string{folder}, "db", replay.Machines["storm"]), "has no traces of the db")
}
