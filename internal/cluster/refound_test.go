package cluster_test

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// splitByShard waits until the shards are where they belong, and returns one's nodes and the rest.
func splitByShard(nodes []*node, shard directory.Shard) (holders, others []*node) {
	eventually(nodes[0].t, func(c *assert.CollectT) {
		for shard := range directory.Shard(directory.Shards) {
			ring := placement.IDs(nodes[0].Members.From(member.Point("shard", uint64(shard)), placement.Copies))
			for _, n := range nodes {
				require.ElementsMatch(c, ring, n.Directory.Voters(shard))
			}
		}
	})
	for _, n := range nodes {
		if slices.Contains(n.Directory.Voters(shard), n.id()) {
			holders = append(holders, n)
		} else {
			others = append(others, n)
		}
	}
	return holders, others
}

// loseAShard removes all the nodes of one. It returns the others, lowest first.
func loseAShard(t *testing.T) (_ directory.Shard, left []*node) {
	const shard = 0
	nodes := newNodes(t, 6)
	start(nodes...)
	lost, left := splitByShard(nodes, shard)
	requireOnly(nodes)
	for _, n := range lost {
		n.stop()
	}
	require.NoError(t, left[0].Members.RemoveEverywhere(t.Context(), left[0].Directory.Voters(shard)...))
	slices.SortFunc(left, func(a, b *node) int { return cmp.Compare(a.id(), b.id()) })
	return shard, left
}

// startWithAShardOffTheLowest draws new nodes in the rare case that the lowest of these has every shard.
func startWithAShardOffTheLowest(nodes []*node) (_ []*node, lowest *node, _ directory.Shard) {
	start(nodes...)
	lowest = slices.MinFunc(nodes, func(a, b *node) int { return cmp.Compare(a.id(), b.id()) })
	for shard := range directory.Shard(directory.Shards) {
		if holders, _ := splitByShard(nodes, shard); !slices.Contains(holders, lowest) {
			return nodes, lowest, shard
		}
	}
	for _, n := range nodes {
		n.stop()
	}
	return startWithAShardOffTheLowest(newNodesAlone(lowest.t, len(nodes)))
}

func TestAShardIsMadeAgainWhileTheLowestNodeIsDown(t *testing.T) {
	nodes, lowest, shard := startWithAShardOffTheLowest(newNodes(t, 6))
	lost, left := splitByShard(nodes, shard)
	requireOnly(nodes) // a former replica would be a whole copy
	via := left[(slices.Index(left, lowest)+1)%len(left)]
	for _, n := range append(lost, lowest) {
		n.stop()
	}
	require.NoError(t, via.Members.Remove(via.Directory.Voters(shard)...))
	require.NoError(t, via.recover(repair.Stranded{Group: shard.Group()}))
}

func TestOnlyOneOfSeveralNodesMakesAShardAgain(t *testing.T) {
	shard, left := loseAShard(t)
	var made atomic.Int32
	order := func(n *node) {
		if _, err := peer.Call[group.Members](t.Context(), n.Peers, n.id(), "repair.refound", shard); err == nil {
			made.Add(1)
		}
	}
	var orders sync.WaitGroup
	for _, n := range left {
		orders.Go(func() { order(n) })
	}
	orders.Wait()
	for _, n := range left {
		order(n)
	}
	require.EqualValues(t, 1, made.Load())
}
