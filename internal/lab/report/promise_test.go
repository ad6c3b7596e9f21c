package report

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// saveMachines writes the results of a run on 30 machines, whose first wakes are the given ones.
func saveMachines(t *testing.T, terms Terms, first ...Sample) (paths []string) {
	terms.Planned = map[string]int{"a run": 1200}
	for i := range 30 {
		r := &Report{Headline: FleetShare, Terms: terms}
		for wake := range 40 {
			sample := Sample{WaitMS: 50}
			if wake == 0 && i < len(first) {
				sample = first[i]
			}
			r.AddSamples(FleetShare, sample)
		}
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(i)))
		require.NoError(t, r.Save(paths[i]))
	}
	require.NoError(t, exec.Command("gzip", paths[0]).Run()) // as scripts/fleet-share does
	paths[0] += ".gz"
	return paths
}

func pooled(t *testing.T, paths ...string) *Report {
	r, err := Pool(paths...)
	require.NoError(t, err)
	return r
}

func TestSixOf1200WakesMayMiss(t *testing.T) {
	late := Sample{WaitMS: 501, Tags: []string{HotNode}}
	six := []Sample{{WaitMS: 500, Tags: []string{HotNode}}, late, late, late, late, late, {WaitMS: 1, Miss: Refused, Tags: []string{AfterRenewal}}}
	r := pooled(t, saveMachines(t, Terms{}, six...)...)
	require.Equal(t, "fleet-share: 1200 wakes, 6 miss 500 ms (1 refused), p50 50 ms, p99 50 ms, slowest miss ms; MET: at most 6 may miss", lastLine(r))
	var out strings.Builder
	r.Print(&out)
	require.Contains(t, out.String(), "  after a renewal: 1 wakes, 1 miss 500 ms (1 refused), p50 miss ms, slowest miss ms\n  hot node: 6 wakes, 5 miss 500 ms, p50 501 ms, slowest 501 ms\n")

	require.Contains(t, lastLine(pooled(t, saveMachines(t, Terms{}, append(six, Sample{WaitMS: 9, Miss: Cold})...)...)), "; MISSED")
	require.Contains(t, lastLine(pooled(t, saveMachines(t, Terms{}, Sample{WaitMS: 9, Miss: Wrong})...)), "; FAILED")
}

func TestOnlyAWholeRunHasAVerdict(t *testing.T) {
	paths := saveMachines(t, Terms{}, Sample{WaitMS: 700})
	require.Equal(t, "fleet-share: 80 wakes, 1 miss 500 ms, p50 50 ms, slowest 700 ms; no verdict: 1200 wakes were planned; under 1200 wakes", lastLine(pooled(t, paths[:2]...)))
	require.Contains(t, lastLine(pooled(t, append(paths, paths[1])...)), "no verdict: 1200 wakes were planned")
	require.Regexp(t, `^fleet-share, shortened \(--idle=30s\): .*no verdict: shortened$`, lastLine(pooled(t, saveMachines(t, Terms{Shortened: []string{"--idle=30s"}})...)))
	require.Regexp(t, `no verdict: on one machine$`, lastLine(pooled(t, saveMachines(t, Terms{Unfit: []string{"on one machine"}})...)))
}
