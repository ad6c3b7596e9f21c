package cluster_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
)

func TestADrainWaitsForTheOtherNodeOfItsZone(t *testing.T) {
	nodes := newZones(t, "abcab")
	for _, n := range nodes {
		n.cfg.RepairAfter = patience * 10
	}
	var unanswered atomic.Bool
	nodes[0].cfg.Hooks.Supply = func(_ context.Context, _ app.ID, to peer.ID) error {
		if assert.NotEqual(t, nodes[4].id(), to, "the replica goes to a zone that has one"); !unanswered.Swap(true) {
			return peer.ErrUnreachable // as when it restarts, and is listed as up
		}
		return nil
	}
	start(nodes...)
	shop, mate := deployOn("shop", nodes[:3]...), nodes[3].id()
	requireOnly(nodes, shop)
	nodes[3].stop()
	nodes[0].awaitSilent(mate)

	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	require.ErrorIs(t, nodes[0].Repair.Drain(ctx, nodes[0].id(), func(now repair.Progress) {
		if strings.Contains(now.Obstacles, "shop waits for n3") {
			stop()
		}
	}), context.Canceled)
	start(nodes[3])
	nodes[1].awaitVoters(shop, nodes[1].id(), nodes[2].id(), mate)
}
