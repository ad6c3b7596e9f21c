package cluster_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/format"
	"tidewell/internal/peer"
)

func TestAMoveIsLeftToItsMoverUntilThatRestarts(t *testing.T) {
	t.Parallel()
	for _, level := range []format.Level{format.Seven, format.Current} { // with four voters, and with a learner
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { leaveMoveToItsMover(t, level) })
	}
}

func leaveMoveToItsMover(t *testing.T, level format.Level) {
	nodes := newNodes(t, 4)
	nodes[1].cfg.Machine = nodes[0].cfg.Machine
	var mover atomic.Pointer[node]
	var handOvers atomic.Int64
	for _, n := range nodes {
		n.cfg.Level = level
		n.cfg.Hooks.Movable = func(app.ID) bool { return false }
		n.cfg.Hooks.Use = func(app.ID) repair.Use {
			if n == mover.Load() {
				return repair.OnlyVotes
			}
			return repair.RunsHere
		}
		n.cfg.Hooks.Leave = func(ctx context.Context, _ app.ID, _ peer.ID, _ uint64, swap func() error) error {
			if handOvers.Add(1) == 1 {
				<-ctx.Done()
			}
			return swap()
		}
	}
	start(nodes...)
	if nodes[0].id() > nodes[1].id() { // the higher of the two is the surplus, which has to ask
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
	mover.Store(nodes[0])
	shop, tick := deployOn("shop", nodes[:3]...), nodes[0].Repair.Tick
	require.Eventually(t, func() bool { return handOvers.Load() > 0 }, patience, tick)
	require.Never(t, func() bool { return handOvers.Load() > 1 }, 20*tick, tick)

	nodes[0].stop()
	start(nodes[0])
	awaitThreeVotersAgain(t, nodes[2], shop.ID, 400*tick) // a move may take 600
}
