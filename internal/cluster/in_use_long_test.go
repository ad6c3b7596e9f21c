//go:build long

package cluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/cluster/repair"
)

func TestAnotherReplicaGoesIfAStackStaysInUseOnTheNodeThatWasToLeave(t *testing.T) {
	nodes := newNodes(t, 4)
	nodes[1].cfg.Machine = nodes[0].cfg.Machine
	for i, n := range nodes {
		n.cfg.Hooks.Movable = func(app.ID) bool { return i == 0 }
		n.cfg.Hooks.BeforeLeave = func(context.Context, app.ID, peer.ID, uint64) error { return repair.ErrInUse }
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	require.Eventually(t, func() bool {
		members, _ := nodes[0].Groups.Members(directory.GroupID(shop.ID))
		return members.Index > 1 && len(members.Voters) == 3 && len(members.Learners) == 0
	}, 5*patience, 100*time.Millisecond)
	requireOnly(nodes, shop)
}
