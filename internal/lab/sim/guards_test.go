package sim_test

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/failpoint"
	"tidewell/internal/lab/sim/exact"
)

// TestAnExactBuild has all that needs a build with the switches in, and in which every seed replays.
func TestAnExactBuild(t *testing.T) {
	program, err := exact.Build(t.Context(), ".", t.TempDir())
	require.NoError(t, err)
	run := func(t *testing.T, without failpoint.Guard, test string, flags ...string) (string, error) {
		cmd := exec.CommandContext(t.Context(), program, append(flags, "-test.run", test, "-test.timeout", "5m")...)
		cmd.Env = append(os.Environ(), "TIDEWELL_SABOTAGE="+string(without))
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	var subtests sync.WaitGroup // t.Parallel would go by the one thread of a build with the race detector
	defer subtests.Wait()
	sideBySide := func(name string, test func(*testing.T)) { subtests.Go(func() { t.Run(name, test) }) }

	for guard, want := range map[failpoint.Guard]struct{ test, report string }{
		failpoint.Fsync: {"^TestLog$", "lost write|stale read"},
		failpoint.Fork:  {"^TestForks$/^seed=.$", "neither served nor kept"}, // in some later seeds the replicas argue for minutes
		failpoint.Epoch: {"^TestLedger$", "lost write"},
		failpoint.Gate:  {"^TestLedger$", "stale read"},
		failpoint.Stall: {"^TestAStallThatNobody", "lost its cache"},
		failpoint.Spend: {"^TestLifeCycle$", "runs a second time"},
	} {
		sideBySide("catches the loss of "+string(guard), func(t *testing.T) {
			out, err := run(t, guard, want.test)
			require.Error(t, err)
			require.Regexp(t, want.report, out)
		})
	}
	// As few as one seed in six shows the loss of these, and any change to the code deals the seeds anew.
	for guard, report := range map[failpoint.Guard]string{
		failpoint.Away: "while it is away", failpoint.Offer: "lost without a fault", failpoint.Grace: "outlasts its deadline",
	} {
		sideBySide("catches the loss of "+string(guard), func(t *testing.T) {
			for seed := 1; seed <= 100; seed++ {
				if out, err := run(t, guard, "^TestPlannedSteps$", "-seeds", "1", "-seed", strconv.Itoa(seed)); err != nil && strings.Contains(out, report) {
					out, err = run(t, "", "^TestPlannedSteps$", "-seeds", "1", "-seed", strconv.Itoa(seed))
					require.NoError(t, err, "the guard does not hold in a seed that needs it: %s", out)
					return
				}
			}
			t.Errorf("no seed reported %q", report)
		})
	}
	for _, test := range []string{"TestLifeCycle", "TestPlannedSteps", "TestPlannedStepsUnderFaults"} {
		sideBySide("replays a seed of "+test, func(t *testing.T) {
			digests := func(firstSeed, count int) []string {
				out, err := run(t, "", "^"+test+"$", "-test.v", "-seed", strconv.Itoa(firstSeed), "-seeds", strconv.Itoa(count))
				require.NoError(t, err, out)
				return digestLine.FindAllString(out, -1)
			}
			amongOthers, alone := digests(1, 3), digests(2, 1)
			require.Len(t, alone, 1)
			require.Contains(t, amongOthers, alone[0])
		})
	}
}

var digestLine = regexp.MustCompile(`digest \d+ \w+`)
