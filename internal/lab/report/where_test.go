package report

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/machine"
)

func TestPooledWakesAreSetBesideTheStealOfTheirNodes(t *testing.T) {
	began := time.Unix(1e9, 0)
	save := func(node string, stealMS int64, wakes ...Sample) string {
		line := machine.Timeline{Cores: 8, Began: began}
		for second := range int64(20) {
			line.AtMS, line.BusyMS, line.StealMS = append(line.AtMS, 1000*second), append(line.BusyMS, 2000), append(line.StealMS, stealMS)
		}
		r := &Report{Headline: FleetShare, Timelines: []Timeline{{Nodes: []string{node}, Timeline: line}}}
		r.AddSamples(FleetShare, wakes...)
		r.AddSamples(AwakeStacks, Sample{WaitMS: 20})
		r.AddFigure(DiskRead, "MB/s", 2000)
		r.AddFigure(PageRead, "µs", 50)
		r.AddFigure(RoundTrip, "µs", 1500)
		path := filepath.Join(t.TempDir(), node)
		require.NoError(t, r.Save(path))
		return path
	}
	wake := func(waitMS float64, node, why string) Sample {
		return Sample{
			WaitMS: waitMS, At: began.Add(10 * time.Second), ReadMB: 40, Faults: 200, PhasesMS: map[string]float64{"held": 30, "app": 30, "app-rebuild": 30},
			Way: &Way{Entry: "calm", Home: "stolen", Node: node, Why: why},
		}
	}
	var out strings.Builder
	pooled(t, save("calm", 0, wake(106, "calm", "offered")), save("stolen", 3000, wake(900, "stolen", "home"))).Print(&out)
	text := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{
		"the wake 106 900 900 503 900",
		"one request 20 + 3 + 20 (40 MB) + 10 (200) 53 106 2.0",
		"the slowest 1% 25% 38% 0% 38%",
		"home 1 900 900 900 1 offered 1 106 106 106 0",
		"of the node that ran it, 3 s before wakes p50 p90 slowest miss 500 ms 0.00 to 0.10 1 106 106 106 0 1.00 to 2.00 1 900 900 900 1",
		"stolen home 1.50, 1.50 1.50, 1.50 0.00, 0.00 rebuild 30 running 870",
	} {
		require.Contains(t, text, want)
	}
}
