//go:build long

package cluster_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
)

// stopForReboot takes the given nodes to be stopping too.
func (n *node) stopForReboot(stopping ...peer.ID) {
	n.Repair.DemoteBeforeReboot(n.t.Context(), func(ctx context.Context, id peer.ID) (bool, error) {
		return slices.Contains(stopping, id), n.Peers.Ping(ctx, id)
	})
	n.switchOff()
}

func TestAPreparedRebootHealsBesideAVoterThatHasOnlyJustDied(t *testing.T) {
	nodes := newNodes(t, 3)
	nodes[0].cfg.ProbeGap = 2 * time.Second // it waits for 27 s
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	nodes[2].stop()
	nodes[0].stopForReboot()
	start(nodes[0])
	nodes[1].write(a.ID, "beside the dead")
}

func TestAPreparedRebootWaitsForNoVerdictIfAllNodesStop(t *testing.T) {
	nodes := newNodes(t, 3)
	nodes[0].cfg.ProbeGap = 6 * time.Second
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	nodes[2].stop()
	nodes[0].stopForReboot(nodes[1].id())
	members, err := nodes[1].Groups.Members(directory.GroupID(a.ID))
	require.NoError(t, err)
	require.Len(t, members.Voters, 3)
}

func TestASwapThatNobodyConfirmsMayHaveTakenEffect(t *testing.T) {
	nodes := newNodes(t, 4)
	trained, cutOff, outcome := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	nodes[0].cfg.Hooks.Leave = func(_ context.Context, _ app.ID, _ peer.ID, _ uint64, swap func() error) error {
		close(trained)
		<-cutOff
		outcome <- swap()
		return errors.New("it stays")
	}
	for _, n := range nodes {
		n.cfg.Hooks.Movable = func(app.ID) bool { return false }
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	require.NoError(t, nodes[0].Members.SetDraining(true))
	<-trained
	nodes[1].write(shop.ID, "it takes the lead")
	nodes[1].stop()
	nodes[2].stop()
	close(cutOff)
	require.ErrorIs(t, <-outcome, repair.ErrMayHaveLeft)
}

func TestTwoDrainsOfAnAppsReplicasHandOverInTurn(t *testing.T) { require.False(t, drainTwoReplicas(t)) }
