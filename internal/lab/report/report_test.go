package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func lastLine(r *Report) string {
	var out strings.Builder
	r.Print(&out)
	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	return lines[len(lines)-1]
}

func TestAQuickMissCountsAsTheLongestWait(t *testing.T) {
	r := &Report{Headline: "lone"}
	for ms := range 99 {
		r.AddSamples("lone", Sample{WaitMS: float64(ms + 1)})
	}
	r.AddSamples("lone", Sample{WaitMS: 1, Miss: Refused})
	require.Equal(t, "lone: 100 wakes, misses 1 refused, p50 50 ms, p99 99 ms", lastLine(r))
	r.AddSamples("lone", Sample{WaitMS: 1, Miss: Cold})
	require.Equal(t, "lone: 101 wakes, misses 1 cold, 1 refused, p50 51 ms, p99 miss ms", lastLine(r))
}

func TestPoolJoinsSamplesAndNotPercentiles(t *testing.T) {
	dir := t.TempDir()
	var paths []string
	for name, waits := range map[string][]float64{"a": {1, 2, 3, 4}, "b": {100}} {
		r := &Report{Headline: "storm"}
		for _, ms := range waits {
			r.AddSamples("storm", Sample{WaitMS: ms})
		}
		paths = append(paths, filepath.Join(dir, name))
		require.NoError(t, r.Save(filepath.Join(dir, name)))
	}
	pooled, err := Pool(paths...)
	require.NoError(t, err)
	require.Equal(t, "storm: 5 wakes, misses 0, p50 3 ms, p99 100 ms", lastLine(pooled))

	plot := filepath.Join(dir, "waits.svg")
	require.NoError(t, pooled.Plot(plot))
	svg, err := os.ReadFile(plot)
	require.NoError(t, err)
	require.Contains(t, string(svg), "storm (5)")
	_, err = Pool(plot)
	require.ErrorContains(t, err, "waits.svg")
}

func TestTheSlowestWakesComeWithTheirLongPhasesAndTheScoreIsLast(t *testing.T) {
	r := &Report{Headline: "cycle", Score: "CPU"}
	r.AddSamples("cycle", Sample{WaitMS: 900, What: "slow", PhasesMS: map[string]float64{"claim": 100, "lookup": 1, "app-faults": 700}})
	r.AddSamples("cycle", Sample{WaitMS: 10, What: "quick"}, Sample{WaitMS: 1, What: "turned away", Miss: Refused})
	r.AddFigure("CPU", "ms", 300, 100, 200)
	var out strings.Builder
	r.Print(&out)
	require.Regexp(t, `turned away: refused.*\n.*slow\n +app-faults 700, claim 100\n.*quick\n`, out.String())
	require.Equal(t, "CPU: 200 ms (100 to 300, n=3)", lastLine(r))
}

func TestAWaitIsSplitAlongItsLongerBranch(t *testing.T) {
	split := func(claimMS, appMS float64) map[string]float64 {
		sample := Sample{WaitMS: 200, PhasesMS: map[string]float64{
			"held": 100, "claim": claimMS, "app": appMS, "app-rebuild": 60, "app-rebuild-pages": 40, "app-neighbours": 10, "db": 10, "app-faults": 30, "db-faults": 20,
		}}
		steps := map[string]float64{}
		for _, step := range sample.path() {
			if step.tookMS > 0 {
				steps[step.name] = step.tookMS
			}
		}
		return steps
	}
	require.Equal(t, map[string]float64{"route": 30, "rebuild": 20, "pages": 40, "servers": 10, "app-faults": 30, "server-faults": 20, "running": 50}, split(5, 65))
	require.Equal(t, map[string]float64{"route": 10, "claim": 80, "servers": 10, "app-faults": 30, "server-faults": 20, "running": 50}, split(80, 10))
}

func TestAServerThatWasUpInTimeIsNotLate(t *testing.T) {
	sample := Sample{WaitMS: 200, PhasesMS: map[string]float64{"held": 100, "app": 100, "app-rebuild": 100, "app-database": 0, "db": 60}}
	require.Subset(t, sample.path(), []step{{"late-servers", 0}, {"running", 100}})
}

func TestAStormsLastLineHasItsCounts(t *testing.T) {
	r := &Report{Headline: "storm"}
	for i := range 20 {
		r.AddSamples("storm", Sample{WaitMS: float64(10 * (i + 1)), Faults: 2 * (20 - i), AllFaults: 50, SlowFaults: 3})
	}
	r.AddSamples("storm"+Next, Sample{WaitMS: 7})
	r.AddSamples("storm"+Awake, Sample{WaitMS: 5})
	r.AddFigure("storm"+Traffic+CPU, "ms", 100, 300)
	require.Equal(t, "storm: 20 wakes, misses 0, p50 100 ms, p99 200 ms; p90 180, slowest tenth 195, max 200, next requests p99 7, awake p99 5; "+
		"faults a wake: disk 21 worst-tenth 39 all 50 over-2ms 3; a wake: CPU 200 ms", lastLine(r))
}
