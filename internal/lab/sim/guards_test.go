package sim_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/failpoint"
)

// TestRemovedGuardsAreCaught builds the scenarios with the switches in, and takes out one guard at a time.
func TestRemovedGuardsAreCaught(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "sim.test")
	out, err := exec.Command("go", "test", "-c", "-tags", "faults", "-o", binary, ".").CombinedOutput()
	require.NoError(t, err, "%s", out)
	runWithout := func(t *testing.T, guard failpoint.Guard, test string, flags ...string) ([]byte, error) {
		cmd := exec.CommandContext(t.Context(), binary, append(flags, "-test.run", test, "-test.timeout", "5m")...)
		cmd.Env = append(os.Environ(), "TIDEWELL_SABOTAGE="+string(guard))
		return cmd.CombinedOutput()
	}
	for guard, want := range map[failpoint.Guard]struct{ test, report string }{
		failpoint.Fsync: {"^TestLog$", "lost write|stale read"},
		failpoint.Fork:  {"^TestForks$/^seed=.$", "neither served nor kept"}, // in some later seeds the replicas argue for minutes
		failpoint.Epoch: {"^TestLedger$", "lost write"},
		failpoint.Gate:  {"^TestLedger$", "stale read"},
		failpoint.Spend: {"^TestLifeCycle$", "runs a second time"},
	} {
		t.Run(string(guard), func(t *testing.T) {
			t.Parallel()
			out, err := runWithout(t, guard, want.test)
			require.Error(t, err)
			require.Regexp(t, want.report, string(out))
		})
	}
	// These seeds do not replay, and as few as one in six shows the loss of a guard, so no fixed few can be relied on.
	for guard, report := range map[failpoint.Guard]string{
		failpoint.Away: "while it is away", failpoint.Offer: "lost without a fault", failpoint.Grace: "outlasts its deadline",
	} {
		t.Run(string(guard), func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= 100; seed++ {
				if out, err := runWithout(t, guard, "^TestPlannedSteps$", "-seeds", "1", "-seed", strconv.Itoa(seed)); err != nil && strings.Contains(string(out), report) {
					return
				}
			}
			t.Errorf("no seed reported %q", report)
		})
	}
}
