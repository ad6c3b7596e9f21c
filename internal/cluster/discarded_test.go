package cluster_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
)

// A shard that is recovered from an old copy lacks a name until its app is recovered too.
func TestRemovedNodesKeepAForkOfAnAppThatGetsItsNameBack(t *testing.T) {
	nodes, ctx := newNodes(t, 5), t.Context()
	pinReplicas(nodes)
	start(nodes...)
	lost, named := deployOn("lost", nodes[:3]...), deployOn("named", nodes[:3]...)
	pair, survivor, via := nodes[:2], nodes[2], nodes[3]
	survivor.write(lost.ID, "on all three")
	survivor.write(named.ID, "on all three")
	requireOnly(nodes, lost, named)
	requireStored(nodes)
	survivor.stop()
	for _, a := range []directory.App{lost, named} {
		pair[0].write(a.ID, "on two")
		pair[1].requireHas(a.ID, "on two")
	}
	pair[0].stop()
	pair[1].stop()
	start(survivor)
	require.NoError(t, via.Members.RemoveEverywhere(ctx, lost.Replicas[:2]...))
	all, _ := via.stranded(lost.ID)
	for _, s := range slices.Backward(all) {
		require.NoError(t, via.recover(s))
	}
	eventually(t, func(c *assert.CollectT) { require.NoError(c, via.Directory.Forget(ctx, lost.ID)) })

	requireForks := func(a directory.App) {
		eventually(t, func(c *assert.CollectT) { require.Len(c, via.Repair.ForksOf(directory.GroupID(a.ID)), 2, a.ID) })
	}
	start(pair...)
	requireForks(named) // so both have had a look at the other
	eventually(t, func(c *assert.CollectT) { require.NoError(c, via.Repair.RestoreName(ctx, lost.ID)) })
	requireForks(lost)
}
