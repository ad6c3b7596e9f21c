package faults

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestAZoneThatStopsAmidAMoveLeavesTheAppItsQuorum(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"the successor leaves": syscall.SIGTERM, "the mover leaves": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startInZones(t, "abcc")
			home, zone := c.Nodes[0], c.Nodes[2:]
			a := deployTenant(t, c, "tally", home)
			before := a.writeAndRead(home)
			at := slices.IndexFunc(zone, func(n *dev.Node) bool { return slices.Contains(c.Status(a.name).Replicas, n.Name) })
			mover, successor := zone[at], zone[1-at]

			promoted := c.Arm(mover, "repair.promoted", "wait")
			drained := inBackground(c.Command("drain", mover.Name).Run)
			promoted.Await()
			successor.Signal(signal)
			<-successor.Exited()
			promoted.Release()
			mover.Stop(c.Context())
			_ = drained()

			require.Equal(t, before.Boot, a.writeAndRead(home).Boot)
			require.Len(t, c.Status(a.name).Replicas, 3)
		})
	}
}

// startInZones starts a node for each letter, which names its zone.
func startInZones(t *testing.T, zones string) *harness.Cluster {
	c := harness.Start(t, harness.Options{Nodes: len(zones), Faults: true})
	for i, n := range c.Nodes {
		n.Argv = append(n.Argv, "--zone", zones[i:i+1])
		c.Restart(n)
	}
	for _, n := range c.Nodes {
		c.Eventually("each node is up in its zone", func() bool {
			nodes, err := c.API(n).Nodes(c.Context(), client.NodeQuery{})
			return err == nil && !slices.ContainsFunc(nodes, func(seen client.Node) bool { return seen.Zone == "" || seen.State != "up" })
		})
	}
	return c
}
