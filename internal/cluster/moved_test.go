package cluster_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/store/group"
)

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
	require.ErrorContains(t, err, "may yet return")
	require.ErrorContains(t, err, newest.String())
}

func TestRecoveryWaitsForEveryNodeWhereTheDirectoryMayHaveMissedAMove(t *testing.T) {
	nodes, shard := newNodes(t, 6), directory.ShardOfName("shop")
	pinReplicas(nodes)
	start(nodes...)
	holders, others := splitByShard(nodes, shard)
	a, survivor, silent := deployOn("shop", holders...), holders[2], others[0].id()
	requireOnly(nodes, a)
	requireStored(nodes)
	for _, n := range []*node{holders[0], holders[1], others[0]} {
		n.stop()
	}
	require.NoError(t, survivor.Members.Remove(a.Replicas[:2]...))
	names := repair.Stranded{Group: shard.Group(), Survivor: survivor.id()}
	require.ErrorContains(t, survivor.recover(names), silent.String(), "a shard")

	start(others[0])
	eventually(t, func(c *assert.CollectT) { require.NoError(c, survivor.recover(names)) })
	eventually(t, func(c *assert.CollectT) { require.Len(c, survivor.Directory.Voters(shard), 3) })
	others[0].stop()
	_, stack := survivor.stranded(a.ID)
	require.ErrorContains(t, survivor.recover(stack), silent.String(), "an app of a shard that was recovered")
}
