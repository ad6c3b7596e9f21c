// Package chaos_test runs `tidelab chaos` against the shipped binary, and against
// binaries with one guard taken out, which it must catch.
package chaos_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

const (
	pollEvery = 500 * time.Millisecond
	// leastCases is how many chances to fail a promise must have had.
	leastCases = 50
)

func TestMain(m *testing.M) { harness.Main(m) }

// run is a `tidelab chaos run` that is ready to start.
type run struct {
	*exec.Cmd
	dir, tidelab, record string
	fills                bool
}

func newRun(t *testing.T, binary, flags string) run {
	t.Helper()
	dir := harness.TempDir(t)
	r := run{dir: filepath.Join(dir, "run"), tidelab: filepath.Join(dir, "tidelab"), fills: !strings.Contains(flags, "--fill-every 0")}
	r.record = filepath.Join(r.dir, "record.jsonl.gz")
	output, err := exec.Command("go", "build", "-o", r.tidelab, "tidewell/cmd/tidelab").CombinedOutput()
	require.NoError(t, err, "%s", output)
	r.Cmd = exec.CommandContext(t.Context(), r.tidelab, append([]string{"chaos", "run", "--binary", binary, "--dir", r.dir}, strings.Fields(flags)...)...)
	return r
}

// removeDir succeeds once the nodes are gone.
func (r run) removeDir() bool { return os.RemoveAll(r.dir) == nil }

// verdicts judges as much of the record as there is.
func (r run) verdicts() map[string]check.Verdict {
	verdicts := map[string]check.Verdict{}
	if record, err := history.Load(r.record); err == nil {
		for _, v := range check.Run(record).Verdicts {
			verdicts[v.Promise] = v
		}
	}
	return verdicts
}

// hasSeen reports whether that many faults are over, enough calls to the database and the cache
// were answered, and each of the promises has had a chance to fail.
func (r run) hasSeen(faults int, promises []string) bool {
	record, err := history.Load(r.record)
	if err != nil {
		return false
	}
	answered := map[witness.Op]int{}
	for _, c := range record.Calls {
		if c.Acknowledged() {
			answered[c.Op]++
		}
	}
	if len(record.Faults) < faults || r.fills && answered[witness.Fill] == 0 || min(answered[witness.Write], answered[witness.CacheRead]) <= 4*leastCases {
		return false
	}
	return !slices.ContainsFunc(check.Run(record).Verdicts, func(v check.Verdict) bool { return v.Cases == 0 && slices.Contains(promises, v.Promise) })
}

// untilSeen ends the load by what has happened, not by the clock: on a busy machine one fault can take half a minute.
func (r run) untilSeen(t *testing.T, faults int, promises []string) (output string, err error) {
	t.Helper()
	var text bytes.Buffer
	r.Stdout, r.Stderr = &text, &text
	require.NoError(t, r.Start())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		err = r.Wait()
	}()
	assert.Eventually(t, func() bool { return wait.Closed(ended) || r.hasSeen(faults, promises) }, 4*harness.Patience, pollEvery)
	_ = r.Process.Signal(os.Interrupt) // it may have failed already
	<-ended
	return text.String(), err
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--disk-gib 0 --nodes 4 --chores-every 0", "kill,kill-all,pause,partition,one-way,wipe")
}

func TestPromisesHoldUnderFaultsOfDisks(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--nodes 3 --iops 200 --chores-every 0", "power-loss,power-loss-all,slow-disk")
}

func TestChoresHoldBesideFullAndDamagedDisks(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--nodes 5 --disk-gib 4 --chores-every 5s --calm 6s", "bad-sectors,full-disk", check.Backups, check.Names)
}

func TestNothingFailsBetweenOrDuringOrderlyRestarts(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--disk-gib 0 --nodes 5 --resting 4 --chores-every 5s --calm 18s", "restart,drain-restart",
		check.Standby, check.Undisturbed, check.Orders, check.Restarts, check.Planned, check.Backups, check.Names)
}

func TestDurableCachesKeepEveryKeyUnderFaults(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--durable-redis --nodes 4 --chores-every 0", "kill,pause,partition,wipe,power-loss,power-loss-all", check.CacheDurable)
}

func TestPointsAndRewindsHoldUnderFaults(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--rewind-every 500ms --nodes 3 --chores-every 0", "kill,partition,power-loss,power-loss-all", check.Points)
}

func TestPromisesHoldWhenAPowerLossTakesTheMachinesMemory(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--keep-marks=false --nodes 3 --chores-every 0 --overlap 0.5", "power-loss,power-loss-all,reboot,kill")
}

// The witness is small, so the other runs mostly load it whole.
func TestPromisesHoldWhilePartsArePaged(t *testing.T) {
	t.Parallel()
	requirePromisesWith(t, harness.Paged, "--nodes 4 --chores-every 0", "kill,pause,partition,power-loss,slow-disk,bad-sectors")
}

// turns bounds the clusters that are judged at once. Each writes over 100 MB/s, and a disk that is behind its load is a fault that no record shows.
var turns = make(chan struct{}, 2)

// requirePromises injects each kind of fault at least once, and goes on until the tested promises have had cases.
func requirePromises(t *testing.T, flags, kinds string, tested ...string) {
	t.Helper()
	requirePromisesWith(t, nil, flags, kinds, tested...)
}

// requirePromisesWith takes variables that only a build with the faults tag knows.
func requirePromisesWith(t *testing.T, env []string, flags, kinds string, tested ...string) {
	t.Helper()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
	r := newRun(t, harness.Binary(t, env != nil), "--seed 1 --stacks 3 --resting 1 --rate 60 --hold 3s --calm 2s --fill-every 5s --keep-marks --duration 1h --faults "+kinds+" "+flags)
	r.Env = append(os.Environ(), env...)
	output, err := r.untilSeen(t, len(strings.Split(kinds, ",")), tested)
	t.Log(output)
	require.NotContains(t, output, "the run failed", "a node crashed, or a stack stayed away")
	verdicts, missedDeadline := r.verdicts(), false
	for _, v := range verdicts {
		judge(t, v)
		missedDeadline = missedDeadline || len(v.Violations) > 0
	}
	require.Equal(t, missedDeadline, err != nil, "the exit status follows the report: %v", err)
	for _, promise := range []string{check.Durable, check.Linearizable, check.CacheOrder, check.Once} {
		require.Greater(t, verdicts[promise].Cases, leastCases, "%s was hardly tested", promise)
	}
}

// Each guard gets the faults that it is there for, until the promise that it keeps breaks.
// These four clusters run before the others, whose service they would disturb.
func TestRemovedGuardsAreReported(t *testing.T) {
	for _, test := range []struct{ guard, faults, breaks string }{
		{"gate", "partition,pause", check.CacheOrder},
		{"epoch", "partition,pause", check.OneWriter},
		{"fsync", "kill-all", check.Linearizable},
		{"spend", "kill-all", check.Images},
	} {
		t.Run(test.guard, func(t *testing.T) {
			t.Parallel()
			requireReported(t, test.guard, "--faults "+test.faults, test.breaks)
		})
	}
}

func requireReported(t *testing.T, guard, flags, breaks string) {
	t.Helper()
	requireReportedOf(t, harness.Binary(t, true), guard, flags, breaks)
}

func requireReportedOf(t *testing.T, binary, guard, flags, breaks string) {
	t.Helper()
	r := newRun(t, binary, "--disk-gib 0 --seed 1 --nodes 3 --stacks 3 --resting 0 --rate 100 --fill-every 0 --chores-every 0 --duration 1h --hold 5s --calm 6s "+flags)
	r.Env, r.Stderr = append(os.Environ(), "TIDEWELL_SABOTAGE="+guard), t.Output()
	require.NoError(t, r.Start())
	defer func() {
		_, _ = r.Process.Kill(), r.Wait()
		assert.Eventually(t, r.removeDir, harness.Patience, pollEvery, "the nodes end with the run")
	}()
	require.Eventually(t, func() bool {
		var got failures
		judge(&got, r.verdicts()[breaks])
		return got.text != ""
	}, 2*harness.Patience, pollEvery, "no test would fail on %s", breaks)

	report, err := exec.Command(r.tidelab, "chaos", "check", r.record).Output()
	require.Error(t, err)
	require.Regexp(t, breaks+" +BROKEN", string(report))
}

func TestShippedBinaryHasNoSwitches(t *testing.T) {
	for _, faultsBuild := range []bool{false, true} {
		program, err := os.ReadFile(harness.Binary(t, faultsBuild))
		require.NoError(t, err)
		for _, variable := range []string{"TIDEWELL_SABOTAGE", "TIDEWELL_FAILPOINTS", "TIDEWELL_PAGED"} {
			require.Equal(t, faultsBuild, bytes.Contains(program, []byte(variable)), fmt.Sprint(variable, " with the faults tag: ", faultsBuild))
		}
	}
}
