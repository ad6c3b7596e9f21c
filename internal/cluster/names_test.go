package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/store/group"
)

func TestAnAbandonedStackDoesNotReturnWithItsQuorum(t *testing.T) {
	nodes := newNodes(t, 5)
	start(nodes...)
	a, away, desk := deployOn("shop", nodes[:3]...), nodes[:2], nodes[4]
	requireOnly(nodes, a)
	nodes[0].write(a.ID, "old")
	nodes[2].stop() // so that it cannot tell the others
	for _, n := range away {
		n.stop()
	}
	era := nodes[3].Directory.Era("shop")
	require.NoError(t, desk.Directory.Abandon(a.ID))
	eventually(t, func(c *assert.CollectT) { require.NotEqual(c, era, nodes[3].Directory.Era("shop")) })

	start(away...)
	eventually(t, func(c *assert.CollectT) {
		for _, n := range away {
			require.True(c, n.Directory.Abandoned(a.ID))
			require.False(c, n.Groups.Holds(directory.GroupID(a.ID)))
		}
	})
}

func TestAStackGetsItsLostNameBackUnlessAnotherHasIt(t *testing.T) {
	nodes, ctx := newNodes(t, 3), t.Context()
	start(nodes...)
	desk := nodes[0]
	lost, whole := deployOn("lost", nodes...), deployOn("whole", nodes...)
	requireOnly(nodes, lost, whole)
	require.NoError(t, desk.Directory.Delete(ctx, directory.AppKey("lost"), directory.AnyVersion))
	require.NoError(t, desk.Directory.RetireOrigin(ctx, lost.ID))
	rival := deployOn("lost", nodes...)

	nameless, err := desk.Repair.FindNameless(ctx, nil)
	require.NoError(t, err)
	require.Equal(t, []app.ID{lost.ID}, nameless)
	require.ErrorIs(t, desk.Repair.RestoreName(ctx, lost.ID), repair.ErrNameTaken)
	requireWhole := func(id app.ID, want bool) {
		got, err := desk.Repair.IsWhole(ctx, id)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	requireWhole(lost.ID, true)

	// The directory goes on naming the rival, as a shard does that has missed its end.
	require.NoError(t, desk.Groups.Destroy(ctx, directory.GroupID(rival.ID)))
	eventually(t, func(c *assert.CollectT) { require.NoError(c, desk.Repair.RestoreName(ctx, lost.ID)) })
	requireOnly(nodes, lost)
	requireWhole(rival.ID, false)
	retired, err := desk.Directory.Retirements(ctx)
	require.NoError(t, err)
	require.Equal(t, []app.ID{rival.ID}, retired.Destroyed())
	require.False(t, retired.HasEnded(lost.ID))
	nameless, err = desk.Repair.FindNameless(ctx, nil)
	require.NoError(t, err)
	require.Empty(t, nameless)
}

func TestANamesEraEndsWhenItsShardGetsNewMembers(t *testing.T) {
	nodes := newNodes(t, 1)
	start(nodes...)
	dir, shard := nodes[0].Directory, directory.ShardOfName("shop")
	era := dir.Era("shop")
	dir.Announce(shard, group.Members{Voters: dir.Voters(shard), Index: 1 << 40})
	require.NotEqual(t, era, dir.Era("shop"))
}
