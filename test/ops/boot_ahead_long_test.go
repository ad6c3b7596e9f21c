//go:build long

package ops

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestABootAheadWaitsForNoRenewal(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true, NodeFlags: []string{"--renew-within=1m"}})
	c.Deploy("hello", harness.NodeApp(t, nil), "--idle", "1h")
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Nodes[0].Kill()
	c.Restart(c.Nodes[0])
	renewal := c.Arm(c.Nodes[0], "renewal.due", "wait")
	defer renewal.Release()
	renewal.Await()
	require.Eventually(t, func() bool { return c.Status("hello").State == app.Asleep }, 3*time.Minute, time.Second)
}
