package cluster_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/known"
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

func TestAShardIsMadeAgainWhileTheLowestNodeIsDown(t *testing.T) {
	nodes := newNodes(t, 6)
	start(nodes...)
	lowest := slices.MinFunc(nodes, func(a, b *node) int { return cmp.Compare(a.id(), b.id()) })
	for shard := range directory.Shard(directory.Shards) {
		lost, left := splitByShard(nodes, shard)
		if slices.Contains(lost, lowest) {
			continue
		}
		via := left[(slices.Index(left, lowest)+1)%len(left)]
		for _, n := range append(lost, lowest) {
			n.stop()
		}
		require.NoError(t, via.Members.Remove(via.Directory.Voters(shard)...))
		err := via.recover(repair.Stranded{Group: shard.Group()})
		known.Bug(t, "shard-maker-is-down", func(t known.T) { require.NoError(t, err) })
		return
	}
	t.Skip("the lowest node has every shard")
}
