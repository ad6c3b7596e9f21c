package cluster_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

func (n *node) drain(id peer.ID, progress func(repair.Progress)) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), patience)
	defer cancel()
	return n.Repair.Drain(ctx, id, progress)
}

func (n *node) awaitSilent(ids ...peer.ID) {
	eventually(n.t, func(c *assert.CollectT) {
		for _, id := range ids {
			seen, _ := n.Members.Get(id)
			require.NotEqual(c, member.Up, seen.Health)
		}
	})
}

// pinReplicas keeps rebalancing from moving stacks.
func pinReplicas(nodes []*node) {
	for _, n := range nodes {
		n.cfg.Hooks.Movable = func(app.ID) bool { return false }
	}
}

func TestADownNodeIsDrainedOnlyOnceItsReplicasAreReplaced(t *testing.T) {
	nodes := newNodes(t, 5)
	pinReplicas(nodes)
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes, a)
	nodes[0].stop()
	nodes[1].stop()
	nodes[3].awaitSilent(a.Replicas[:2]...)
	require.ErrorIs(t, nodes[3].drain(a.Replicas[0], nil), repair.ErrStillNeeded)

	start(nodes[1])
	eventually(t, func(c *assert.CollectT) {
		for _, n := range nodes[2:] {
			back, _ := n.Members.Get(a.Replicas[1])
			require.Equal(c, member.Up, back.Health)
		}
	})
	require.NoError(t, nodes[3].drain(a.Replicas[0], nil))
	holders := 0
	for _, n := range nodes[1:] {
		if n.Groups.Holds(directory.GroupID(a.ID)) {
			holders++
		}
	}
	require.GreaterOrEqual(t, holders, 3) // the survivors may each have begun a copy, and one is then dropped
	requireOnly(nodes[1:], a)
}

func TestAReplicaStaysUntilItsSuccessorIsSuppliedAndTheDrainSaysSo(t *testing.T) {
	nodes := newNodes(t, 4)
	pinReplicas(nodes)
	var mended atomic.Bool
	nodes[0].cfg.Hooks.Supply = func(context.Context, app.ID, peer.ID) error {
		if mended.Load() {
			return nil
		}
		return errors.New("the link is cut")
	}
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes, a)
	require.NoError(t, nodes[1].drain(nodes[0].id(), func(now repair.Progress) {
		if strings.Contains(now.Obstacles, "shop could not be moved yet: supply n3: the link is cut") {
			mended.Store(true)
		}
	}))
	require.True(t, mended.Load())
}

func TestALostReplicasSuccessorIsSuppliedBeforeItVotes(t *testing.T) {
	nodes := newNodes(t, 4)
	pinReplicas(nodes)
	var supplied atomic.Uint64
	for _, n := range nodes {
		n.cfg.Hooks.Supply = func(_ context.Context, _ app.ID, to peer.ID) error {
			supplied.Store(uint64(to))
			return nil
		}
	}
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes, a)
	nodes[0].stop()
	nodes[1].Members.Retire(a.Replicas[0])
	requireOnly(nodes[1:], a)
	require.EqualValues(t, nodes[3].id(), supplied.Load())
}

func TestACopyWaitsForItsTurnAtBothEnds(t *testing.T) {
	nodes := newNodes(t, 4)
	pinReplicas(nodes)
	var sent, received, supplied atomic.Bool
	for _, n := range nodes {
		turn := map[bool]*atomic.Bool{false: &sent, true: &received}[n == nodes[3]]
		n.cfg.Hooks.DataBytes = func(app.ID) int64 { return 1234 }
		n.cfg.Hooks.AwaitCopy = func(_ context.Context, bytes int64) { turn.Store(bytes == 1234) }
		n.cfg.Hooks.Supply = func(context.Context, app.ID, peer.ID) error {
			supplied.Store(true)
			assert.True(t, sent.Load(), "the sender's turn")
			assert.True(t, received.Load(), "the receiver's turn")
			return nil
		}
	}
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes, a)
	nodes[0].stop()
	nodes[1].Members.Retire(a.Replicas[0])
	requireOnly(nodes[1:], a)
	require.True(t, supplied.Load())
}

func TestACopyThatALostNodeHadBegunIsDroppedAtOnce(t *testing.T) {
	nodes := newNodes(t, 4)
	pinReplicas(nodes)
	start(nodes...)
	a, lost := deployOn("shop", nodes[:3]...), nodes[3].id()
	requireOnly(nodes, a)
	nodes[3].stop()
	eventually(t, func(c *assert.CollectT) {
		require.NoError(c, nodes[0].lead(a.ID, func(ctx context.Context, g *group.Handle) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			require.Error(c, g.Replace(ctx, 0, lost))
			require.Contains(c, g.Members().Learners, lost)
			return nil
		}))
	})
	nodes[0].Members.Retire(lost)
	requireOnly(nodes[:3], a)
}

func TestOfDrainsThatStartTogetherOnlyThoseWithRoomGoOn(t *testing.T) {
	nodes := newNodes(t, 4)
	for _, n := range nodes {
		n.cfg.Hooks.Leave = func(context.Context, app.ID, peer.ID, uint64, func() error) error { return errors.New("it stays") }
	}
	start(nodes...)
	requireOnly(nodes, deployOn("shop", nodes[1:]...))
	eventually(t, func(c *assert.CollectT) { // all give way to a node that was empty when last heard from
		for _, n := range nodes {
			for _, other := range nodes[1:] {
				require.True(c, other == n || n.Members.LoadOf(other.id()).Replicas > 0)
			}
		}
	})
	for _, n := range nodes[1:] { // as if each had passed the check before it heard of the others
		require.NoError(t, n.Members.SetDraining(true))
	}
	eventually(t, func(c *assert.CollectT) {
		draining := 0
		for _, n := range nodes {
			if n.Members.Self().Draining {
				draining++
			}
		}
		require.Equal(c, 1, draining)
	})
}

// outliveReplica moves a stack and all shards from the first three nodes to the next three, while
// the third is away. The first two are removed, and nobody is left who would tell the third.
func outliveReplica(nodes []*node) directory.App {
	t := nodes[0].t
	pinReplicas(nodes)
	start(nodes[:3]...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes[:3], a)
	start(nodes[3:]...)
	requireOnly(nodes, a)
	nodes[2].stop()
	nodes[3].awaitSilent(a.Replicas[2])
	for _, i := range []int{2, 0, 1} {
		require.NoError(t, nodes[3].drain(a.Replicas[i], nil))
		nodes[i].stop()
	}
	require.NoError(t, nodes[3].Members.Remove(a.Replicas[:2]...))
	requireOnly(nodes[3:], a)
	for _, n := range nodes[3:] {
		n.stop()
	}
	start(nodes[3:]...)
	nodes[2].cfg.Join = []string{nodes[3].cfg.PeerAddr}
	return a
}

func TestAReplicaWhoseMembersAreAllGoneLearnsThatItWasReplaced(t *testing.T) {
	nodes := newNodes(t, 6)
	outliveReplica(nodes)
	start(nodes[2])
	eventually(t, func(c *assert.CollectT) { require.NoError(c, nodes[3].Peers.Ping(t.Context(), nodes[2].id())) })
	require.NoError(t, nodes[3].drain(nodes[2].id(), nil))
}

func TestAGroupIsNotRecoveredFromAReplicaThatTheDirectoryKnowsToBeReplaced(t *testing.T) {
	nodes := newNodes(t, 5)
	pinReplicas(nodes)
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes, a)
	requireStored(nodes)
	const away peer.ID = 7 // retired so long ago that it has left the list
	require.NoError(t, nodes[3].Directory.SetReplicas(t.Context(), a.ID, group.Members{Voters: []peer.ID{away}, Index: 100}))
	requireStored(nodes)
	nodes[0].stop()
	nodes[1].stop()
	require.NoError(t, nodes[2].Members.Remove(a.Replicas[:2]...))
	all, s := nodes[2].stranded(a.ID)
	for _, shard := range all[1:] {
		require.NoError(t, nodes[2].recover(shard))
	}
	require.ErrorContains(t, nodes[2].recover(s), away.String())

	require.NoError(t, nodes[2].Members.Remove(away))
	require.NoError(t, nodes[2].recover(s))
}
