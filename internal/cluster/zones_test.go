package cluster_test

import (
	"fmt"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
	"tidewell/internal/store/statefile"
)

// newZones prepares a node for each letter, which names its zone.
func newZones(t *testing.T, zones string) []*node {
	nodes := newNodes(t, len(zones))
	pinReplicas(nodes)
	for i, n := range nodes {
		n.cfg.Zone, n.cfg.RepairAfter = zones[i:i+1], 2*time.Second
	}
	return nodes
}

func (n *node) awaitVoters(a directory.App, voters ...peer.ID) {
	n.t.Helper()
	eventually(n.t, func(c *assert.CollectT) {
		members, err := n.Groups.Members(directory.GroupID(a.ID))
		require.NoError(c, err)
		require.ElementsMatch(c, voters, members.Voters)
		require.Empty(c, members.Leaving)
	})
}

func (n *node) awaitRisks(want repair.Risks) {
	n.t.Helper()
	eventually(n.t, func(c *assert.CollectT) { require.Equal(c, want, n.Repair.Risks()) })
}

// awaitShardsInEveryZone outlasts a new cluster's first moments, in which a shard lies on whichever nodes joined first.
func awaitShardsInEveryZone(nodes []*node) {
	eventually(nodes[0].t, func(c *assert.CollectT) {
		for shard := range directory.Shard(directory.Shards) {
			zones := map[string]bool{}
			for _, n := range nodes {
				if slices.Contains(nodes[0].Directory.Voters(shard), n.id()) {
					zones[n.cfg.Zone] = true
				}
			}
			require.Len(c, zones, 3, shard.Group())
		}
	})
}

func TestAZoneIsWaitedForUntilTheOperatorGivesItUp(t *testing.T) {
	nodes := newZones(t, "abcabc")
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	awaitShardsInEveryZone(nodes)
	requireOnly(nodes, shop)
	lost := nodes[0].id()
	nodes[0].stop()
	nodes[3].stop()
	survivors := []*node{nodes[1], nodes[2], nodes[4], nodes[5]}

	requireOnly(survivors) // shards do not wait, so repair has seen the nodes as lost
	never(t, func() bool {
		members, _ := nodes[1].Groups.Members(directory.GroupID(shop.ID))
		return members.Index > 1
	}, 3*time.Second, 50*time.Millisecond)
	nodes[1].awaitRisks(repair.Risks{Short: 1})

	require.NoError(t, nodes[1].drain(lost, nil))
	requireOnly(survivors, shop)
}

func TestANodeThatWasReplacedFromAnotherZoneReturnsWithItsCopy(t *testing.T) {
	nodes := newZones(t, "abcc")
	var deleted, caughtUp atomic.Bool
	nodes[0].cfg.OnRemoved = func(app.ID) { deleted.Store(true) }
	nodes[2].cfg.Hooks.Use = func(app.ID) repair.Use { return repair.RunsHere }
	nodes[3].cfg.Hooks.Use = func(app.ID) repair.Use { // as if its move were far back in the queue
		if caughtUp.Load() {
			return repair.OnlyVotes
		}
		return repair.RunsHere
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	nodes[2].write(shop.ID, "before")
	requireOnly(nodes, shop)

	nodes[0].stop()
	nodes[1].awaitVoters(shop, nodes[1].id(), nodes[2].id(), nodes[3].id())
	nodes[1].awaitRisks(repair.Risks{InOneZone: 1})
	nodes[2].write(shop.ID, "meanwhile")

	start(nodes[0])
	eventually(t, func(c *assert.CollectT) {
		members, _ := nodes[0].Groups.Members(directory.GroupID(shop.ID))
		require.Contains(c, members.Voters, nodes[3].id())
	})
	caughtUp.Store(true)
	nodes[1].awaitVoters(shop, shop.Replicas...)
	nodes[1].awaitRisks(repair.Risks{})
	requireOnly(nodes, shop)
	nodes[0].requireHas(shop.ID, "meanwhile")
	require.False(t, deleted.Load())
}

func TestRepairLeavesATenthOfADisk(t *testing.T) {
	const diskBytes, spareBytes = 1 << 30, 3 << 20
	const filledBytes = diskBytes * 9 / 10
	nodes := newZones(t, "aaaa")
	target := nodes[3]
	target.useSmallDisk()
	require.NoError(t, unix.Mount("", target.cfg.Dir, "", unix.MS_REMOUNT, fmt.Sprint("size=", diskBytes)))
	start(nodes...)
	small, large := deployOn("small", nodes[:3]...), deployOn("large", nodes[:3]...)
	nodes[1].writeLarge(large.ID, 2*spareBytes)
	requireOnly(nodes, small, large)
	filler, err := unix.Open(target.cfg.Dir, unix.O_TMPFILE|unix.O_WRONLY, 0o600)
	require.NoError(t, err)
	defer unix.Close(filler)
	require.NoError(t, unix.Fallocate(filler, 0, 0, filledBytes))
	eventually(t, func(c *assert.CollectT) { require.True(c, nodes[1].Cramped(target.id())) })

	nodes[0].stop()
	requireOnly(nodes[1:]) // shards may use the margin
	require.False(t, target.Groups.Holds(directory.GroupID(small.ID)))

	free, err := statefile.FreeBytes(target.cfg.Dir)
	require.NoError(t, err)
	require.NoError(t, unix.Ftruncate(filler, filledBytes+free-diskBytes/10-spareBytes))
	nodes[1].awaitVoters(small, nodes[1].id(), nodes[2].id(), target.id())
	eventually(t, func(c *assert.CollectT) { require.Positive(c, target.Groups.Cramps(directory.GroupID(large.ID))) })
	require.False(t, target.Groups.Holds(directory.GroupID(large.ID)))

	require.NoError(t, unix.Ftruncate(filler, 0))
	requireOnly(nodes[1:], small, large)
}

func TestANewDiskIsFilledAsFarAsItsNeighbours(t *testing.T) {
	const diskBytes = 1 << 30
	nodes := newZones(t, "aaaa")
	for _, n := range nodes {
		n.useSmallDisk()
		require.NoError(t, unix.Mount("", n.cfg.Dir, "", unix.MS_REMOUNT, fmt.Sprint("size=", diskBytes)))
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	nodes[1].write(shop.ID, "last")
	requireOnly(nodes, shop)
	for _, n := range nodes {
		require.NoError(t, exec.Command("fallocate", "-l", fmt.Sprint(diskBytes*92/100), n.cfg.Dir+"/filler").Run())
	}
	eventually(t, func(c *assert.CollectT) { require.True(c, nodes[1].Cramped(nodes[3].id())) })

	lost := nodes[0].id()
	nodes[0].stop()
	require.NoError(t, nodes[1].Members.Remove(lost))
	nodes[1].awaitVoters(shop, nodes[1].id(), nodes[2].id(), nodes[3].id())
	nodes[3].requireHas(shop.ID, "last")
}
