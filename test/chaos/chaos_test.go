// Package chaos_test runs `tidelab chaos` against the shipped binary, and against
// binaries with one guard taken out, which it must catch.
package chaos_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/history"
	"tidewell/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// run is one use of `tidelab chaos run`.
type run struct {
	faultsBuild bool
	sabotage    string
	flags       string
}

// verdicts does the run and judges its record. It fails if a node crashes or a stack stays away.
func (r run) verdicts(t *testing.T) map[string]check.Verdict {
	t.Helper()
	dir := harness.TempDir(t)
	tidelab := filepath.Join(dir, "tidelab")
	output, err := exec.Command("go", "build", "-o", tidelab, "tidewell/cmd/tidelab").CombinedOutput()
	require.NoError(t, err, "%s", output)

	args := []string{"chaos", "run", "--binary", harness.Binary(t, r.faultsBuild), "--dir", dir}
	cmd := exec.CommandContext(t.Context(), tidelab, append(args, strings.Fields(r.flags)...)...)
	cmd.Env = append(os.Environ(), "TIDEWELL_SABOTAGE="+r.sabotage)
	output, err = cmd.CombinedOutput()
	t.Logf("%s", output)

	record, loadErr := history.Load(filepath.Join(dir, "record.jsonl.gz"))
	require.NoError(t, loadErr)
	report := check.Run(record)
	require.Equal(t, len(report.Broken()) > 0, err != nil, "the exit status must follow the report: %v", err)
	if !r.faultsBuild {
		require.NotContains(t, string(output), "the run failed")
	}
	verdicts := map[string]check.Verdict{}
	for _, v := range report.Verdicts {
		verdicts[v.Promise] = v
	}
	return verdicts
}

// requireSafe leaves deadlines to the measured runs, as tests share their machine.
func requireSafe(t *testing.T, verdicts map[string]check.Verdict) {
	t.Helper()
	for promise, v := range verdicts {
		if !v.Timed {
			require.Zero(t, len(v.Violations), promise)
		}
	}
	for _, promise := range []string{check.Durable, check.Linearizable, check.CacheOrder, check.Once} {
		require.Greater(t, verdicts[promise].Cases, 50, "%s was hardly tested", promise)
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	requireSafe(t, run{flags: "--seed 1 --nodes 4 --stacks 3 --rate 60 --duration 30s --hold 3s --calm 2s" +
		" --faults kill,kill-all,pause,partition,one-way,wipe"}.verdicts(t))
}

const small = "--audit-wait 15s --seed 1 --nodes 3 --stacks 3 --rate 100 --duration 20s --hold 4s --calm 3s --faults "

// sabotages gives each guard the faults that it is there for, and the promise that then breaks.
var sabotages = map[string]struct{ faults, breaks string }{
	"gate":  {"partition,pause", check.CacheOrder},
	"epoch": {"partition,pause", check.OneWriter},
	"fsync": {"kill-all", check.Durable},
	"spend": {"kill-all", check.Images},
}

func TestRemovedGuardsAreReported(t *testing.T) {
	for guard, sabotage := range sabotages {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			verdicts := run{faultsBuild: true, sabotage: guard, flags: small + sabotage.faults}.verdicts(t)
			require.NotEmpty(t, verdicts[sabotage.breaks].Violations)
		})
	}
}

func TestShippedBinaryHasNoSwitches(t *testing.T) {
	for _, faultsBuild := range []bool{false, true} {
		program, err := os.ReadFile(harness.Binary(t, faultsBuild))
		require.NoError(t, err)
		for _, variable := range []string{"TIDEWELL_SABOTAGE", "TIDEWELL_FAILPOINTS"} {
			require.Equal(t, faultsBuild, bytes.Contains(program, []byte(variable)), fmt.Sprint(variable, " with the faults tag: ", faultsBuild))
		}
	}
}
