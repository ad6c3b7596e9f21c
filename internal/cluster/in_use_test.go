package cluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/format"
	"tidewell/internal/peer"
)

// keepInUse lets only the first node's replicas begin a move, and puts off every hand-over.
func keepInUse(nodes []*node) {
	for i, n := range nodes {
		n.cfg.Hooks.Movable = func(app.ID) bool { return i == 0 }
		n.cfg.Hooks.Leave = func(context.Context, app.ID, peer.ID, uint64, func() error) error { return repair.ErrInUse }
	}
}

func awaitThreeVotersAgain(t *testing.T, n *node, id app.ID, within time.Duration) {
	require.Eventually(t, func() bool {
		members, _ := n.Groups.Members(directory.GroupID(id))
		return members.Index > 1 && len(members.Voters) == 3 && len(members.Learners) == 0
	}, within, 100*time.Millisecond)
}

func TestAMoveThatGivesWayLeavesNoFourVotersOfWhichTwoShareAMachine(t *testing.T) {
	nodes := newNodes(t, 4)
	nodes[1].cfg.Machine, nodes[2].cfg.Level = nodes[0].cfg.Machine, format.Seven
	keepInUse(nodes)
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	awaitThreeVotersAgain(t, nodes[0], shop.ID, patience) // other moves wait for longer than that
	requireOnly(nodes, shop)
}
