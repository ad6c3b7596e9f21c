package sandbox

import (
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

// A cgroup keeps its peak, its CPU time and the charges for all that it has cached, and an app can read them.
func TestNoCgroupServesASecondTenant(t *testing.T) {
	f, err := New(Options{Logger: slog.Default()})
	require.NoError(t, err)
	defer func() { require.NoError(t, f.Close()) }()
	var dirs []string
	for range 3 {
		box, err := f.Take()
		require.NoError(t, err)
		groups := []*cgroup{box.cgroup}
		for _, pool := range []string{"", "", "commands", "commands"} {
			cell, err := box.Claim(Tenant{UID: 1, User: "app", ShowLimits: true, Pool: pool, Limits: Limits{MemoryBytes: 1 << 30, Processes: 100}})
			require.NoError(t, err)
			groups = append(groups, cell.cgroup)
			cell.Close()
		}
		for _, g := range groups {
			require.NotContains(t, dirs, g.path("memory", ""))
			dirs = append(dirs, g.path("memory", ""))
		}
		box.Close()
	}
	for _, dir := range dirs {
		require.Eventually(t, func() bool { _, err := os.Stat(dir); return os.IsNotExist(err) }, time.Minute, time.Millisecond, dir)
	}
}

func TestAllTenantsTogetherLeaveMemoryToTheNode(t *testing.T) {
	var total atomic.Int64
	total.Store(4 << 30)
	f, err := New(Options{Logger: slog.Default(), Pace: pace.New(pace.Options{FreeMemory: func() (int64, int64) { return total.Load(), total.Load() }})})
	require.NoError(t, err)
	defer func() { require.NoError(t, f.Close()) }()
	file := "memory.limit_in_bytes"
	if f.cgroups.layout.unified {
		file = "memory.max"
	}
	for _, bytes := range []int64{4 << 30, 8 << 30} { // a running node is given more
		total.Store(bytes)
		require.Eventually(t, func() bool {
			limit, _ := os.ReadFile(f.cgroups.whole.path("memory", file))
			return string(limit) == fmt.Sprintln(bytes-512<<20)
		}, time.Minute, 10*time.Millisecond)
	}
}

func TestABuildIsKilledBeforeAnApp(t *testing.T) {
	f, err := New(Options{Logger: slog.Default()})
	require.NoError(t, err)
	defer func() { require.NoError(t, f.Close()) }()
	scoreOf := func(isBuild bool) (score int) {
		box, err := f.Take()
		require.NoError(t, err)
		defer box.Close()
		if isBuild {
			defer box.Yield()()
		}
		cell, err := box.Claim(Tenant{UID: 1, User: "app"})
		require.NoError(t, err)
		defer cell.Close()
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", cell.Init.PID()))
		_, err = fmt.Sscan(string(text), &score)
		require.NoError(t, err)
		return score
	}
	require.Positive(t, scoreOf(false))
	require.Greater(t, scoreOf(true), scoreOf(false))
}
