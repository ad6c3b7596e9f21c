package sim_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/failpoint"
)

// TestRemovedGuardsAreCaught builds the scenarios with the switches in, and takes out one guard at a time.
func TestRemovedGuardsAreCaught(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "sim.test")
	out, err := exec.Command("go", "test", "-c", "-tags", "faults", "-o", binary, ".").CombinedOutput()
	require.NoError(t, err, "%s", out)
	for guard, want := range map[failpoint.Guard]struct{ test, report string }{
		failpoint.Fsync: {"^TestLog$", "lost write|stale read"},
		failpoint.Fork:  {"^TestForks$", "neither served nor kept"},
		failpoint.Epoch: {"^TestLedger$", "lost write"},
		failpoint.Gate:  {"^TestLedger$", "stale read"},
		failpoint.Spend: {"^TestLifeCycle$", "runs a second time"},
	} {
		t.Run(string(guard), func(t *testing.T) {
			t.Parallel()
			cmd := exec.CommandContext(t.Context(), binary, "-test.run", want.test, "-test.timeout", "5m")
			cmd.Env = append(os.Environ(), "TIDEWELL_SABOTAGE="+string(guard))
			out, err := cmd.CombinedOutput()
			require.Error(t, err)
			require.Regexp(t, want.report, string(out))
		})
	}
}
