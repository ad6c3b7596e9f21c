//go:build long

package bench_test

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/examples"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/lab/fleet"
	"tidewell/internal/peer/peertest"
	"tidewell/test/harness"
)

// Five pretend machines. In a storm one is killed and runs its command again, and one dies, and is lost with its record.
func TestAFleetsRunOutlastsItsMachines(t *testing.T) {
	dir, binary := harness.TempDir(t), harness.Binary(t, false)
	share := fleet.Share{
		Programs: dir, Witness: filepath.Join(dir, witness.Program), NodeCount: 1, Apps: 10, Parallel: 2, Stacks: 1,
		Runtimes: []string{"node"}, HeapMB: 8, DBMB: 1, CacheMB: 1, Idle: time.Second, Follow: time.Second, Rate: 8,
	}
	require.NoError(t, examples.Unpack(t.Context(), "node", filepath.Join(dir, "node")))
	require.NoError(t, witness.Build(t.Context(), share.Witness))
	times := &fleet.Timetable{
		Start: time.Now().Unix(), JoinFor: 20 * time.Second, Make: 20 * time.Second, Register: 10 * time.Second, Settle: 10 * time.Second,
		Storms: []string{"even"}, Window: 2 * time.Second, Lull: 8 * time.Second,
		Outage: 3 * time.Second, Slack: 3 * time.Second, Calm: 8 * time.Second, RepairAfter: 8 * time.Second, Audit: 2 * time.Minute,
		LastStorm: "even", EachReplica: 2 * time.Minute,
	}
	for range 5 {
		host, _, _ := net.SplitHostPort(peertest.ReserveAddr(t))
		times.Machines = append(times.Machines, host)
	}
	times.PowerLoss, times.Destroy = times.Machines[:1], times.Machines[1:2]
	require.NoError(t, times.Validate())

	var machines sync.WaitGroup
	defer machines.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	play := func(ctx context.Context, host, out string) {
		share := share
		share.Out = filepath.Join(dir, out, host)
		opts := fleet.Options{Binary: binary, Dir: filepath.Join(dir, host), Host: host, Port: 4000, Secret: string(peertest.Key)}
		assert.NoError(t, fleet.Play(ctx, opts, times, share, t.Output()))
	}
	for i, host := range times.Machines {
		machines.Go(func() {
			out := map[bool]string{false: "fetched", true: "lost"}[i == 1]
			if i <= 1 {
				untilFault, cancel := context.WithDeadline(ctx, times.FaultStart(0))
				defer cancel()
				play(untilFault, host, out)
			}
			if i != 1 {
				play(ctx, host, out)
			}
		})
	}
	var records map[string]fleet.Record
	require.Eventually(t, func() bool {
		records, _ = fleet.LoadRecords(filepath.Join(dir, "fetched"))
		done := 0
		for _, r := range records {
			if r.Done {
				done++
			}
		}
		return done == len(times.Machines)
	}, 6*time.Minute, time.Second)

	var printed strings.Builder
	t.Log(fleet.Check(records, 5, &printed), "\n", &printed) // a loaded machine may miss the limits on time
	for _, line := range []string{
		`stacks made: 5\n`, `apps registered: 50\n`, `apps listed at the end: 55\n`, `machines that started again: 1\n`,
		`apps still short of a replica: 0\n`, `\nstorm 1, even +5 `, `\naudit +5 .* 0\n`, `\ndurable +kept`, `\nlinearizable +kept`,
		`\nstorm 2, even, with faults +5 `, `stacks that passed on every replica: 14\n`, `idle, its worst, in MB`,
		`planted losses that the audit found: 3\n`,
	} {
		assert.Regexp(t, line, printed.String())
	}
}
