package capture_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/proc"
)

const routePages = 250 // of each of the probe's two heaps

func askRoute(part *capturetest.Part, route int) string {
	return part.Ask(fmt.Sprint(route, " ", routePages))
}

// faultsOf returns how many faults a route takes, and checks its answer.
func faultsOf(t *testing.T, part *capturetest.Part, route int, want string) int {
	before := part.Pager.Stats()
	require.Equal(t, want, askRoute(part, route))
	after := part.Pager.Stats()
	return int(after.Faults + after.HeldFaults - before.Faults - before.HeldFaults)
}

func TestAFirstWakeHasThePagesThatSurveysSaw(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "routes")
	var answers [3]string
	for route := range answers {
		part.Usage.Forget()
		if answers[route] = askRoute(part, route); route > 0 {
			require.NoError(t, part.Survey(t.Context()))
		}
	}
	part.Ask("0 16384") // as a collection would
	require.NoError(t, part.Survey(t.Context()))
	part.Cycle()

	// A processor does not mark again a page whose address it still has cached.
	require.Less(t, faultsOf(t, part, 1, answers[1]), routePages/2)
	require.Less(t, faultsOf(t, part, 2, answers[2]), routePages/2)
	require.Greater(t, faultsOf(t, part, 0, answers[0]), routePages)
	require.Less(t, part.Pager.Stats().WorkingSetBytes, int64(8*routePages*4096))
}

// layoutOf returns the bounds and flags of the main process's mappings.
func layoutOf(t *testing.T, part *capturetest.Part) []string {
	frozen := part.Freeze()
	defer frozen.Thaw()
	smaps, err := proc.Read(frozen.PIDs()[0], "smaps")
	require.NoError(t, err)
	return regexp.MustCompile(`(?m)^([0-9a-f]+-|VmFlags).*`).FindAllString(smaps, -1)
}

func TestASurveyLeavesTheMappingsAsTheyWereWheneverItEnds(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "routes")
	answer := askRoute(part, 1)
	layout := layoutOf(t, part)
	for allowed := 100 * time.Microsecond; ; allowed += allowed / 4 {
		part.Usage.Forget()
		require.Equal(t, answer, askRoute(part, 1))
		ctx, cancel := context.WithTimeout(t.Context(), allowed)
		err := part.Survey(ctx)
		cancel()
		require.Equal(t, layout, layoutOf(t, part))
		if err == nil {
			return
		}
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}

func TestSurveysDoNotPutOffATimedWait(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "timed_wait")
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			if frozen, err := part.Usage.Freeze(ctx); err == nil {
				_ = frozen.Survey(ctx, capture.OfRequests) // the last is cut short
				frozen.Thaw()
			}
		}
	}()
	defer func() { stop(); <-stopped }()
	require.Equal(t, "poll gave 0", part.Line())
}

func TestAPauseLeavesABlockedTransferWhole(t *testing.T) {
	t.Parallel()
	for mode, want := range map[string]struct{ call, moved int }{"long_send": {unix.SYS_WRITE, 4 << 20}, "long_receive": {unix.SYS_RECVFROM, 2}} {
		part := bootProbe(t, mode)
		require.Eventually(t, func() bool { return hasThreadIn(part.Init.PID(), want.call) }, time.Minute, time.Millisecond)
		frozen, err := part.Usage.Pause(t.Context())
		if err == nil {
			frozen.Thaw()
		}
		require.Equal(t, fmt.Sprint("moved ", want.moved), part.Ask("go on"))
		require.ErrorIs(t, err, capture.ErrBusy)
		frozen, err = part.Usage.Pause(t.Context())
		require.NoError(t, err)
		frozen.Thaw()
	}
}

// hasThreadIn reports whether a thread of the stub's namespace sleeps in that system call.
func hasThreadIn(stub, call int) bool {
	paths, _ := filepath.Glob(proc.Path(stub, "root/proc/[0-9]*/task/*/syscall"))
	return slices.ContainsFunc(paths, func(path string) bool {
		text, _ := os.ReadFile(path)
		return strings.HasPrefix(string(text), fmt.Sprint(call, " "))
	})
}

func TestATimedWaitThatWasSurveyedGoesOnAfterASleep(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "timed_wait")
	for range 3 {
		require.NoError(t, part.Survey(t.Context()))
	}
	part.Cycle()
	require.Equal(t, "poll gave 0", part.Line())
}

func TestATreeNearItsMemoryLimitIsNotCutUp(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "routes")
	part.Usage = capture.NewUsage(part.Init, capture.UsageOptions{MemoryBytes: 140 << 20})
	part.Usage.Forget()
	answer := askRoute(part, 1)
	require.NoError(t, part.Survey(t.Context()))
	part.Cycle()
	require.Greater(t, faultsOf(t, part, 1, answer), routePages)
}

func TestFilesInMemoryCountTowardsTheLimit(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "routes")
	part.Usage = capture.NewUsage(part.Init, capture.UsageOptions{MemoryBytes: 200 << 20})
	file := proc.Path(part.Init.PID(), "root/tmp/upload")
	require.NoError(t, os.WriteFile(file, make([]byte, 60<<20), 0o600))
	part.Usage.Forget()
	answer := askRoute(part, 1)
	require.NoError(t, part.Survey(t.Context()))
	require.NoError(t, os.Remove(file))
	part.Cycle()
	require.Greater(t, faultsOf(t, part, 1, answer), routePages)
}

func TestTheFirstWakeInstallsWhatIdleWorkTouchedAndLaterOnesDropIt(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "routes")
	part.Usage.Forget()
	answer := askRoute(part, 1)
	frozen := part.Freeze()
	require.NoError(t, frozen.Survey(t.Context(), capture.OfIdling))
	frozen.Thaw()
	part.Cycle()
	require.Less(t, faultsOf(t, part, 1, answer), routePages*3/2, "the private heap's pages are in")
	for range 12 {
		part.Cycle()
	}
	require.Greater(t, faultsOf(t, part, 1, answer), routePages*3/4, "they have had their trials")
}

func TestAWorkerKeepsThePagesThatItsFellowUsed(t *testing.T) {
	t.Parallel()
	for _, pages := range []int{routePages, 1500} {
		part := bootProbe(t, "two_workers")
		request := fmt.Sprint("1 ", pages)
		part.Ask("0 1")
		part.Ask("0 1")
		part.Usage.Forget()
		answer := part.Ask(request)
		require.NoError(t, part.Survey(t.Context()))
		part.Cycle()
		require.Less(t, part.Pager.Stats().WorkingSetBytes, int64(64<<20))
		require.Equal(t, answer, part.Ask(request))
		require.Equal(t, answer, part.Ask(request))
		part.Cycle()
		require.Less(t, part.Pager.Stats().WorkingSetBytes, int64(64<<20))
		require.Equal(t, answer, part.Ask(request))
		stats := part.Pager.Stats()
		require.Less(t, int(stats.Faults+stats.HeldFaults), pages/2)
	}
}

func TestAProcessWhoseRequestUsedMuchOfItIsLoadedWhole(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "routes")
	answer := askRoute(part, 1)
	part.Usage.Forget()
	part.Ask("0 5000")
	require.NoError(t, part.Survey(t.Context()))
	part.Cycle()
	require.Greater(t, part.Pager.Stats().WorkingSetBytes, int64(64<<20))
	require.Equal(t, answer, askRoute(part, 1))
}
