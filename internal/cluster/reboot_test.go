package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/known"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

func (n *node) awaitLearner(id group.ID, learner peer.ID) {
	n.t.Helper()
	eventually(n.t, func(c *assert.CollectT) {
		members, _ := n.Groups.Members(id)
		require.Equal(c, []peer.ID{learner}, members.Learners)
	})
}

func TestAnOrderlyStopDemotesAVoterThatIsDown(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			nodes := newNodes(t, size)
			pinReplicas(nodes)
			start(nodes...)
			a := deployOn("shop", nodes[:3]...)
			nodes[0].write(a.ID, "before")
			requireOnly(nodes, a)
			dead, n := nodes[2].id(), nodes[0]
			nodes[2].stop()
			eventually(t, func(c *assert.CollectT) { require.True(c, n.Members.Lost(dead, 4*n.cfg.ProbeGap)) })
			n.Repair.DemoteBeforeStop(t.Context())
			n.switchOff()
			start(n)
			nodes[1].write(a.ID, "beside the dead")

			start(nodes[2])
			requireOnly(nodes, a)
			nodes[2].requireHas(a.ID, "beside the dead")
		})
	}
}

func TestAnOrderlyStopSparesAVoterThatHasOnlyJustGoneDown(t *testing.T) {
	nodes := newNodes(t, 3)
	pinReplicas(nodes)
	nodes[0].cfg.ProbeGap = 6 * time.Second // so it spares a voter for 24 s, and hears of it from the third
	start(nodes...)
	a := deployOn("shop", nodes...)
	nodes[0].write(a.ID, "before")
	away, n := nodes[2].id(), nodes[0]
	nodes[2].stop()
	eventually(t, func(c *assert.CollectT) { require.True(c, n.Members.Lost(away, 0)) })
	n.Repair.DemoteBeforeStop(t.Context())
	members, err := n.Groups.Members(directory.GroupID(a.ID))
	require.NoError(t, err)
	require.Contains(t, members.Voters, away)
	n.stop()
	start(nodes[2])
	nodes[1].write(a.ID, "with the one that was away")
}

// The two that are left cannot tell this from a disk that went back past writes which only the third also had.
func TestARebootAmidWhichAVoterDiesWaitsForIt(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	nodes[0].switchOff()
	nodes[2].stop()
	start(nodes[0])
	known.Bug(t, "reboot-waits-for-dead-node", func(t known.T) {
		assert.NoError(t, nodes[1].lead(a.ID, func(ctx context.Context, g *group.Handle) error { return g.Confirm(ctx) }))
	})
}

func TestADemotedVoterIsNotWaitedForAndVotesAgainOnItsReturn(t *testing.T) {
	nodes := newNodes(t, 3)
	for _, n := range nodes {
		n.cfg.DemoteAfter = time.Second
	}
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	absent := nodes[2].id()
	nodes[2].stop()
	for _, id := range nodes[0].Groups.List() {
		nodes[0].awaitLearner(id, absent)
		nodes[1].awaitLearner(id, absent)
	}
	nodes[0].awaitRisks(repair.Risks{Short: 1})
	nodes[0].switchOff()
	start(nodes[0])
	nodes[1].write(a.ID, "beside the dead")

	start(nodes[2])
	requireOnly(nodes, a)
	nodes[2].requireHas(a.ID, "beside the dead")
}

func TestADemotedVoterStandsInForOneThatIsRemoved(t *testing.T) {
	nodes := newNodes(t, 3)
	for _, n := range nodes {
		n.cfg.DemoteAfter = time.Second
	}
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	removed, absent := nodes[1].id(), nodes[2].id()
	nodes[2].stop()
	for _, id := range nodes[0].Groups.List() {
		nodes[0].awaitLearner(id, absent)
	}
	nodes[1].write(a.ID, "on two disks")
	nodes[1].stop()
	start(nodes[2])
	require.NoError(t, nodes[0].Members.Remove(removed))

	nodes[2].requireHas(a.ID, "on two disks")
	eventually(t, func(c *assert.CollectT) {
		listed, err := nodes[2].Directory.Lookup(t.Context(), "shop")
		require.NoError(c, err)
		require.ElementsMatch(c, []peer.ID{nodes[0].id(), absent}, listed.Replicas)
		lost, err := nodes[0].Directory.MayHaveLost(t.Context())
		require.NoError(c, err)
		require.False(c, lost)
	})
}

func TestADemotionThatWasCutShortIsFinished(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	absent, groups := nodes[2].id(), []group.ID{directory.GroupID(a.ID), directory.Shard(0).Group()}
	nodes[2].stop()
	for _, id := range groups {
		g, err := nodes[0].Groups.Open(id)
		require.NoError(t, err)
		eventually(t, func(c *assert.CollectT) {
			require.NoError(c, errors.Join(g.Lead(t.Context()), g.Replace(t.Context(), absent, 0)))
		})
		g.Close()
	}
	for _, id := range groups {
		nodes[1].awaitLearner(id, absent)
	}
}

func TestADemotedVoterInAnOutageIsReplacedOnlyOnceItIsGivenUp(t *testing.T) {
	nodes := newZones(t, "abcabc")
	for _, n := range nodes {
		n.cfg.DemoteAfter = n.cfg.RepairAfter
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	awaitShardsInEveryZone(nodes)
	requireOnly(nodes, shop)
	lost, id := nodes[0].id(), directory.GroupID(shop.ID)
	nodes[0].stop()
	nodes[3].stop()
	nodes[1].awaitLearner(id, lost)
	never(t, func() bool {
		members, _ := nodes[1].Groups.Members(id)
		return len(members.Voters) != 2 || !slices.Equal(members.Learners, []peer.ID{lost})
	}, 3*time.Second, 50*time.Millisecond)

	require.NoError(t, nodes[1].drain(lost, nil))
	requireOnly([]*node{nodes[1], nodes[2], nodes[4], nodes[5]}, shop)
}
