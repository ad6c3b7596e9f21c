package cluster_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// deployOn makes a stack on exactly these nodes, which keep it.
func deployOn(name string, nodes ...*node) directory.App {
	t, a := nodes[0].t, directory.App{ID: app.NewID(name)}
	for _, n := range nodes {
		a.Replicas = append(a.Replicas, n.id())
	}
	_, err := nodes[0].Directory.Claim(t.Context(), a)
	require.NoError(t, err)
	require.NoError(t, nodes[0].Groups.Create(t.Context(), directory.GroupID(a.ID), a.Replicas))
	return a
}

// requireStored waits until each voter of a shard has all that any had at the call. A claim needs only
// two of them, and a recovery from the third would rightly lose the name.
func requireStored(nodes []*node) {
	reached := map[group.ID]uint64{}
	visit := func(check func(id group.ID, n *node, standing group.Standing)) {
		for shard := range directory.Shard(directory.Shards) {
			for _, n := range nodes {
				if standing, err := n.Groups.Standing(shard.Group()); err == nil && standing.Members.Has(n.id()) {
					check(shard.Group(), n, standing)
				}
			}
		}
	}
	visit(func(id group.ID, _ *node, standing group.Standing) {
		reached[id] = max(reached[id], standing.Last.Index)
	})
	eventually(nodes[0].t, func(c *assert.CollectT) {
		visit(func(id group.ID, n *node, standing group.Standing) {
			require.GreaterOrEqual(c, standing.Last.Index, reached[id], "%s on %s", id, n.cfg.Name)
		})
	})
}

func (n *node) recover(s repair.Stranded) error {
	_, err := n.Repair.Recover(n.t.Context(), s)
	return err
}

// stranded waits until the node finds the stack without a quorum.
func (n *node) stranded(id app.ID) (all []repair.Stranded, stack repair.Stranded) {
	eventually(n.t, func(c *assert.CollectT) {
		var err error
		all, _, err = n.Repair.FindStranded(n.t.Context())
		require.NoError(c, err)
		at := slices.IndexFunc(all, func(s repair.Stranded) bool { return s.Group == directory.GroupID(id) })
		require.GreaterOrEqual(c, at, 0)
		stack = all[at]
	})
	return all, stack
}

func TestStrandedGroupsComeBackOnlyOnceTheirLostNodesAreRemoved(t *testing.T) {
	nodes := newNodes(t, 5)
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes, a)
	requireStored(nodes)
	lost, survivor := []peer.ID{nodes[0].id(), nodes[1].id()}, nodes[2]
	nodes[1].stop()
	nodes[0].write(a.ID, "last") // the survivor need not know that this has committed
	nodes[0].stop()

	_, s := nodes[3].stranded(a.ID)
	require.ElementsMatch(t, lost, s.Awaited)
	require.ErrorIs(t, nodes[3].recover(s), repair.ErrUnaccounted)
	require.NoError(t, nodes[3].Members.Remove(lost[0]))
	nodes[3].Members.Retire(lost[1])
	_, s = nodes[3].stranded(a.ID)
	require.Equal(t, repair.Stranded{Group: s.Group, Survivor: survivor.id(), Awaited: lost[1:]}, s)
	require.ErrorIs(t, nodes[3].recover(s), repair.ErrUnaccounted)
	s.Awaited = nil
	require.ErrorIs(t, nodes[3].recover(s), group.ErrNotStranded, "the survivor checks for itself")

	require.NoError(t, nodes[3].Members.Remove(lost[1]))
	all, s := nodes[3].stranded(a.ID)
	for _, s := range slices.Backward(all) { // shards first
		require.NoError(t, nodes[3].recover(s))
	}
	require.ErrorIs(t, nodes[3].recover(s), group.ErrNotStranded, "an order that is repeated does nothing")
	holders := slices.DeleteFunc(slices.Clone(nodes[2:]), func(n *node) bool { return !n.Groups.Holds(s.Group) })
	require.GreaterOrEqual(t, len(holders), 2)
	requireOnly(nodes[2:], a)
	survivor.stop()
	nodes[3].requireHas(a.ID, "last")
}

func TestAReplicaThatMissedAMoveIsNotTakenForTheLastCopy(t *testing.T) {
	nodes, ctx := newNodes(t, 5), t.Context()
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes, a)
	ids := []peer.ID{nodes[0].id(), nodes[1].id(), nodes[2].id()}
	nodes[2].stop()
	for _, move := range [][2]peer.ID{{ids[2], nodes[3].id()}, {ids[1], nodes[4].id()}} {
		eventually(t, func(c *assert.CollectT) {
			require.NoError(c, nodes[0].lead(a.ID, func(ctx context.Context, g *group.Handle) error { return g.Replace(ctx, move[0], move[1]) }))
		})
	}
	nodes[0].write(a.ID, "moved")
	nodes[0].stop()
	nodes[1].stop()
	start(nodes[2])
	require.NoError(t, nodes[2].Members.Remove(ids[:2]...))

	eventually(t, func(c *assert.CollectT) {
		found, _, err := nodes[2].Repair.FindStranded(ctx)
		require.NoError(c, err)
		for _, s := range found {
			assert.NotEqual(t, directory.GroupID(a.ID), s.Group)
		}
	})
	nodes[3].requireHas(a.ID, "moved")
}

func TestTheNewerOfTwoSurvivorsPrevails(t *testing.T) {
	nodes := newNodes(t, 5)
	start(nodes...)
	requireOnly(nodes)
	a, stale := deployOn("shop", nodes[:4]...), nodes[3]
	nodes[0].write(a.ID, "older")
	stale.requireHas(a.ID, "older")
	requireStored(nodes)
	stale.stop()
	nodes[0].write(a.ID, "newer")
	nodes[0].stop()
	nodes[1].stop()
	start(stale)
	require.NoError(t, stale.Members.Remove(a.Replicas[:2]...))

	all, s := stale.stranded(a.ID)
	require.Equal(t, nodes[2].id(), s.Survivor)
	for _, s := range slices.Backward(all[1:]) {
		require.NoError(t, stale.recover(s))
	}
	s.Survivor = nodes[4].id() // as if it had given up its copy since the census
	survivor, err := stale.Repair.Recover(t.Context(), s)
	require.NoError(t, err)
	require.Equal(t, nodes[2].id(), survivor)
	requireOnly(nodes[2:], a)
	stale.requireHas(a.ID, "newer")
}

func TestARemovedNodeThatStillRunsStops(t *testing.T) {
	nodes := newNodes(t, 4)
	start(nodes...)
	removed, before := nodes[3], nodes[3].id()
	require.NoError(t, nodes[0].Members.Remove(before))
	eventually(t, func(c *assert.CollectT) { require.ErrorIs(c, context.Cause(removed.Context()), member.ErrRemoved) })
	removed.stop()
	start(removed)
	require.NotEqual(t, before, removed.id())
}

func TestAStackWithTwoDamagedLogsIsRecoveredFromTheThird(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	nodes[2].write(a.ID, "last")
	for _, n := range nodes[:2] {
		n.stop()
	}
	for _, n := range nodes[:2] {
		require.NoError(t, os.Truncate(filepath.Join(n.cfg.Dir, "groups", string(directory.GroupID(a.ID)), "log"), 2048))
	}
	start(nodes[:2]...)
	all, s := nodes[2].stranded(a.ID)
	require.Len(t, all, 1)
	require.Equal(t, nodes[2].id(), s.Survivor)
	eventually(t, func(c *assert.CollectT) { require.NoError(c, nodes[2].recover(s)) })
	requireOnly(nodes, a)
	nodes[0].requireHas(a.ID, "last")
}

func TestAShardWithNoCopyLeftIsMadeAgain(t *testing.T) {
	nodes, ctx := newNodes(t, 6), t.Context()
	pinReplicas(nodes)
	start(nodes...)
	shard := directory.ShardOfName("shop")
	lost, left := splitByShard(nodes, shard)
	gone := nodes[0].Directory.Voters(shard)
	a := deployOn("shop", left...)
	left[0].write(a.ID, "last")
	requireOnly(nodes, a)
	requireStored(nodes)
	for _, n := range lost {
		n.stop()
	}
	via := left[0]
	require.NoError(t, via.Members.Remove(gone[1:]...))
	via.Members.Retire(gone[0])
	find := func(c require.TestingT) (all []repair.Stranded, s repair.Stranded) {
		all, _, err := via.Repair.FindStranded(ctx)
		require.NoError(c, err)
		at := slices.IndexFunc(all, func(s repair.Stranded) bool { return s.Group == shard.Group() })
		require.GreaterOrEqual(c, at, 0)
		return all, all[at]
	}
	eventually(t, func(c *assert.CollectT) {
		_, s := find(c)
		require.Equal(c, gone[:1], s.Awaited)
		s.Awaited = nil
		require.ErrorContains(c, via.recover(s), "may yet return", "the node that would make it checks for itself")
	})

	require.NoError(t, via.Members.Remove(gone[0]))
	all, s := find(t)
	for _, s := range all {
		require.NoError(t, via.recover(s), s.Group)
	}
	require.Error(t, via.recover(s), "an order that is repeated does nothing")
	requireOnly(left)
	nameless, err := via.Repair.FindNameless(ctx, nil)
	require.NoError(t, err)
	require.Equal(t, []app.ID{a.ID}, nameless)
	require.NoError(t, via.Repair.RestoreName(ctx, a.ID))
	named, err := left[1].Directory.Lookup(ctx, "shop")
	require.NoError(t, err)
	require.Equal(t, a.ID, named.ID)
	require.Greater(t, named.Tenure, uint64(1000), "a former owner's token must not fit")
	left[2].requireHas(a.ID, "last")
}

func TestASilentNodeHoldsUpOnlyTheGroupsThatNameIt(t *testing.T) {
	nodes := newNodes(t, 4)
	pinReplicas(nodes)
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	nodes[2].write(a.ID, "last")
	requireOnly(nodes, a)
	for _, n := range nodes[:2] {
		n.stop()
		require.NoError(t, os.Truncate(filepath.Join(n.cfg.Dir, "groups", string(directory.GroupID(a.ID)), "log"), 2048))
	}
	start(nodes[:2]...)
	unconcerned := nodes[3].id()
	nodes[3].stop()

	_, s := nodes[2].stranded(a.ID)
	require.Empty(t, s.Awaited)
	_, silent, err := nodes[2].Repair.FindStranded(t.Context())
	require.NoError(t, err)
	require.Contains(t, silent, unconcerned)
	eventually(t, func(c *assert.CollectT) { require.NoError(c, nodes[2].recover(s)) })
	nodes[2].requireHas(a.ID, "last")
}

func TestAReturningNodeOffersItsCopyOfAStackWhoseNameAnotherHasTaken(t *testing.T) {
	nodes := newNodes(t, 4)
	start(nodes...)
	lost := deployOn("shop", nodes[1:]...)
	returning := nodes[3]
	returning.write(lost.ID, "last")
	id := returning.id()
	returning.stop()
	eventually(t, func(c *assert.CollectT) { require.NoError(c, nodes[0].Directory.Forget(t.Context(), lost.ID)) })
	deployOn("shop", nodes[:3]...) // as a restore from the archive does
	require.NoError(t, nodes[0].Members.Remove(id))
	start(returning)
	eventually(t, func(c *assert.CollectT) {
		require.True(c, slices.ContainsFunc(returning.Groups.Forks(), func(f group.Fork) bool { return f.Group == directory.GroupID(lost.ID) }))
	})
}
