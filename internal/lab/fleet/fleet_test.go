package fleet

import (
	"context"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"tidewell/internal/peer/peertest"
)

func TestRealNodesGrowRestartAndRepair(t *testing.T) {
	dir := t.TempDir()
	binary := filepath.Join(dir, "tidewell")
	output, err := exec.Command("go", "build", "-o", binary, "tidewell/cmd/tidewell").CombinedOutput()
	require.NoError(t, err, "%s", output)
	host, _, err := net.SplitHostPort(peertest.ReserveAddr(t))
	require.NoError(t, err)
	f, err := New(Options{
		Binary: binary, Dir: dir, Host: host, Port: 4000, Secret: string(peertest.Key), PerMachine: 2,
		NodeFlags: []string{"--repair-after=1s"},
	})
	require.NoError(t, err)
	defer f.Kill()

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	report, err := f.Run(ctx, Plan{
		NodeCounts: []int{10}, AppCounts: []int{40}, Period: 100 * time.Millisecond, KillShare: 0.1,
		Apps: Apps{Prefix: "app-", Folder: "../../../examples/hello", Command: "node server.js", Parallel: 4},
	}, t.Output())
	require.NoError(t, err)
	for _, health := range []Health{report.Placed, report.Repaired} {
		require.Equal(t, Health{Apps: 40, Replicas: health.Replicas, Layout: health.Layout}, health)
	}
	require.Equal(t, 1, report.Killed)
	require.Positive(t, report.Points[1].ResidentMB.Median)
	require.Positive(t, report.Points[1].Connections.Median)
}

func TestWithoutALastStormRepairHas217Seconds(t *testing.T) {
	var times Timetable
	_, err := kong.Must(&times).Parse(strings.Fields("--machines a,b,c,d --start 1 --pause c --destroy d --last-storm none"))
	require.NoError(t, err)
	require.Equal(t, 217*time.Second, times.loadEnd().Add(times.Audit).Sub(times.doom().start))
}
