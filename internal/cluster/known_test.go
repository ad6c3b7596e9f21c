package cluster_test

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/known"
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

func TestRecoveryWaitsForASilentNodeThatTheStackHasMovedTo(t *testing.T) {
	nodes := newNodes(t, 6)
	pinReplicas(nodes)
	start(nodes...)
	left, away := splitByShard(nodes, directory.ShardOfName("shop"))
	survivor := left[0]
	a, newest := deployOn("shop", survivor, away[0], away[1]), away[2].id()
	requireOnly(nodes, a)
	survivor.stop()
	eventually(t, func(c *assert.CollectT) {
		require.NoError(c, away[0].lead(a.ID, func(ctx context.Context, g *group.Handle) error { return g.Replace(ctx, a.Replicas[0], newest) }))
	})
	away[0].write(a.ID, "moved")
	for _, n := range away {
		n.stop()
	}
	survivor.cfg.Remove = []string{a.Replicas[1].String(), a.Replicas[2].String()}
	start(survivor)
	_, s := survivor.stranded(a.ID)
	err := survivor.recover(s)
	known.Race(t, "recover-passes-over-silent-copy", func(t known.T) { require.ErrorContains(t, err, "may yet return") })
}
