package faults

import (
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

func TestAZoneThatStopsAmidAMoveLeavesTheAppItsQuorum(t *testing.T) {
	t.Parallel()
	for name, signals := range map[string]zoneSignals{
		"the successor stops": {syscall.SIGTERM, syscall.SIGTERM}, "the mover stops": {syscall.SIGKILL, syscall.SIGTERM}, "both crash": {syscall.SIGKILL, syscall.SIGKILL},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			endZoneAmidMove(t, putInZones(harness.Start(t, harness.Options{Nodes: 4, Faults: true}), "abcc"), signals)
		})
	}
}

type zoneSignals struct{ successor, mover syscall.Signal }

// endZoneAmidMove takes a cluster whose last two nodes share a zone.
func endZoneAmidMove(t *testing.T, c *harness.Cluster, signals zoneSignals) {
	home, zone := c.Nodes[0], c.Nodes[2:]
	a := deployTenant(t, c, "tally", home)
	before := a.writeAndRead(home)
	awaitSpare(c, zone)
	at := slices.IndexFunc(zone, func(n *dev.Node) bool { return slices.Contains(c.Status(a.name).Replicas, n.Name) })
	mover, successor := zone[at], zone[1-at]

	trained := c.Arm(mover, "repair.trained", "wait")
	drained := inBackground(c.Command("drain", mover.Name).Run)
	trained.Await()
	successor.Signal(signals.successor)
	<-successor.Exited()
	trained.Release()
	mover.Signal(signals.mover)
	<-mover.Exited()
	_ = drained()

	require.Equal(t, before.Boot, a.writeAndRead(home).Boot)
	require.Len(t, c.Status(a.name).Replicas, 3)
}

// awaitSpare waits until the directory's shards have spread over the zones, which the nodes had not at first.
func awaitSpare(c *harness.Cluster, zone []*dev.Node) {
	api := c.API(c.Live())
	c.Eventually("the cluster could do without the zone", func() bool {
		listed, err := api.Nodes(c.Context(), client.NodeQuery{})
		var ids []string
		for _, n := range listed {
			if slices.Contains(zone, c.Node(n.Name)) {
				ids = append(ids, n.ID)
			}
		}
		now, unasked := api.Checkup(c.Context(), ids)
		return err == nil && unasked == nil && !slices.ContainsFunc(now.Nodes, func(n client.NodeCheckup) bool { return n.Obstacles > 0 || n.Silence != "" })
	})
}

// putInZones restarts each node in the zone that its letter names.
func putInZones(c *harness.Cluster, zones string) *harness.Cluster {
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

// Only the successor gets the images, and it has no vote until the last step.
func TestADrainWithoutAStandbyKeepsABusyAppsMemory(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, Faults: true, NodeFlags: []string{"--no-standby"}})
	home := c.Nodes[0]
	a := deployTenant(t, c, "tally", home)
	before := a.writeAndRead(home)

	drained := make(chan struct{})
	var clients sync.WaitGroup
	for _, via := range c.Nodes {
		clients.Go(func() {
			for !wait.Closed(drained) {
				assert.Equal(t, acknowledged, a.tryWrite(via, 16))
			}
		})
	}
	err := c.Command("drain", home.Name).Run()
	close(drained)
	clients.Wait()
	require.NoError(t, err)
	require.Equal(t, before.Boot, a.writeAndRead(c.Nodes[1]).Boot)
}
