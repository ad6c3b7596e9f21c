package cluster_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/wal"
)

func TestARecoveredShardGivesNoTenureTwice(t *testing.T) {
	nodes, ctx := newNodes(t, 5), t.Context()
	pinReplicas(nodes)
	start(nodes...)
	shard := directory.ShardOfName("shop")
	holders, others := splitByShard(nodes, shard)
	requireOnly(nodes)
	survivor, via, lost := holders[2], others[0], []peer.ID{holders[0].id(), holders[1].id()}
	var given []uint64
	passName := func() {
		next, err := via.Directory.NextTenure(ctx, "shop")
		require.NoError(t, err)
		assert.NotContains(t, given, next)
		given = append(given, next)
		require.NoError(t, via.Directory.EndTenure(ctx, directory.App{ID: app.NewID("shop"), Tenure: next}))
	}
	passName()
	requireStored(nodes)
	survivor.stop()
	passName()
	passName()
	a := deployOn("shop", others[0], others[1], holders[0])
	via.write(a.ID, "last")
	holders[0].stop()
	holders[1].stop()
	start(survivor)
	require.NoError(t, via.Members.Remove(lost...))
	require.NoError(t, survivor.Members.Remove(lost...))
	eventually(t, func(c *assert.CollectT) {
		require.NoError(c, via.recover(repair.Stranded{Group: shard.Group(), Survivor: survivor.id()}))
	})

	passName()
	ofANewToken, err := via.Directory.Tenure(ctx, "shop")
	require.NoError(t, err)
	eventually(t, func(c *assert.CollectT) { require.NoError(c, via.Repair.RestoreName(ctx, a.ID)) })
	named, err := via.Directory.Lookup(ctx, "shop")
	require.NoError(t, err)
	require.NotContains(t, append(given, ofANewToken), named.Tenure)
}

func TestAReplicaThatMissedADestructionIsNotRecovered(t *testing.T) {
	nodes, ctx := newNodes(t, 5), t.Context()
	pinReplicas(nodes)
	start(nodes...)
	holders, others := splitByShard(nodes, directory.ShardOfName("shop"))
	away, via := holders[0], holders[1]
	a := deployOn("shop", away, others[0], others[1])
	id := directory.GroupID(a.ID)
	away.write(a.ID, "secret")
	requireOnly(nodes, a)
	away.stop()
	require.NoError(t, others[0].Groups.Destroy(ctx, id))
	require.NoError(t, via.Directory.Release(ctx, a.ID))
	others[0].stop()
	others[1].stop()
	start(away)
	away.awaitSilent(a.Replicas[1:]...)
	require.True(t, away.Groups.Holds(id))

	found, _, err := away.Repair.FindStranded(ctx)
	require.NoError(t, err)
	assert.False(t, slices.ContainsFunc(found, func(s repair.Stranded) bool { return s.Group == id }))
	require.NoError(t, away.Members.Remove(a.Replicas[1:]...))
	require.Error(t, away.recover(repair.Stranded{Group: id, Survivor: away.id()}))
	eventually(t, func(c *assert.CollectT) { require.False(c, away.Groups.Holds(id)) })
}

func TestANoteThatDoesNotSayWhatEndedDestroysNoStack(t *testing.T) {
	nodes, ctx := newNodes(t, 3), t.Context()
	start(nodes...)
	a, via := deployOn("shop", nodes...), nodes[0]
	require.NoError(t, via.Directory.Forget(ctx, a.ID))
	require.NoError(t, via.Directory.Retire(ctx, directory.AppKey("shop"), string(a.ID)))

	retired, err := via.Directory.Retirements(ctx)
	require.NoError(t, err)
	assert.True(t, retired.HasEnded(a.ID), "a repeated restore must not bring it back")
	assert.Empty(t, retired.Destroyed())
	_, err = via.Repair.CheckName(ctx, a.ID)
	require.NoError(t, err)
}

func TestWhatTwoRemovedNodesWroteIsKeptAsAFork(t *testing.T) {
	requireForksOfRemovedPair(t, func(string) {})
}

func TestSoIsAWriteThatTheyHadNotStoredAsCommitted(t *testing.T) {
	requireForksOfRemovedPair(t, func(replicaDir string) {
		file, log, err := wal.Open(disk.OS{}, replicaDir)
		require.NoError(t, err)
		defer file.Close()
		earlier := log
		earlier.Entries = log.Entries[:log.LastData()-1-log.Base.Index]
		log.Commit = earlier.LastData() // which all three have
		require.GreaterOrEqual(t, log.Commit, log.Base.Index)
		log.Checkpoint = min(log.Checkpoint, log.Commit)
		require.NoError(t, file.Rewrite(log, true))
	})
}

func requireForksOfRemovedPair(t *testing.T, whileOff func(replicaDir string)) {
	nodes := newNodes(t, 5)
	pinReplicas(nodes)
	start(nodes...)
	busy, idle := deployOn("busy", nodes[:3]...), deployOn("idle", nodes[:3]...)
	pair, survivor, via := nodes[:2], nodes[2], nodes[3]
	survivor.write(busy.ID, "on all three")
	survivor.write(idle.ID, "on all three")
	requireOnly(nodes, busy, idle)
	requireStored(nodes)
	survivor.stop()
	pair[0].write(busy.ID, "on two")
	pair[1].requireHas(busy.ID, "on two")
	for _, n := range pair {
		n.stop()
		whileOff(filepath.Join(n.cfg.Dir, "groups", string(directory.GroupID(busy.ID))))
	}
	start(survivor)
	require.NoError(t, via.Members.RemoveEverywhere(t.Context(), busy.Replicas[:2]...))
	start(pair...) // before the recovery, which alone parts the histories
	all, _ := via.stranded(busy.ID)
	for _, s := range slices.Backward(all) {
		require.NoError(t, via.recover(s))
	}
	eventually(t, func(c *assert.CollectT) { require.Len(c, via.Repair.ForksOf(directory.GroupID(busy.ID)), 2) })
	require.Len(t, via.Repair.Forks(), 2)
}
