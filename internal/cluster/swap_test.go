package cluster_test

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

func TestAZoneThatCrashesAmidAMoveLeavesTheAppItsQuorum(t *testing.T) {
	nodes := newZones(t, "abca")
	mover, handingOver := nodes[0], make(chan struct{})
	begin := sync.OnceFunc(func() { close(handingOver) })
	mover.cfg.Hooks.Leave = func(ctx context.Context, _ app.ID, _ peer.ID, _ uint64, _ func() error) error {
		begin()
		<-ctx.Done()
		return ctx.Err()
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	nodes[1].write(shop.ID, "before")
	require.NoError(t, mover.Members.SetDraining(true))
	eventually(t, func(c *assert.CollectT) { require.True(c, wait.Closed(handingOver)) })
	nodes[1].write(shop.ID, "amid the move")

	mover.stop()
	nodes[3].stop()
	require.NoError(t, nodes[1].lead(shop.ID, func(ctx context.Context, g *group.Handle) error { return g.Confirm(ctx) }))
}

func TestBesideAnEarlierReleaseAZoneThatStopsAmidAMoveLeavesTheAppItsQuorum(t *testing.T) {
	for name, first := range map[string]int{"the mover leaves": 0, "the successor leaves": 3} {
		t.Run(name, func(t *testing.T) {
			nodes := newZones(t, "abca")
			nodes[2].cfg.Level = format.Seven
			var handOvers atomic.Int64
			nodes[0].cfg.Hooks.Leave = func(ctx context.Context, _ app.ID, _ peer.ID, _ uint64, swap func() error) error {
				if handOvers.Add(1) == 1 {
					<-ctx.Done()
					return ctx.Err()
				}
				return swap()
			}
			start(nodes...)
			shop := deployOn("shop", nodes[:3]...)
			require.NoError(t, nodes[0].Members.SetDraining(true))
			eventually(t, func(c *assert.CollectT) {
				members, _ := nodes[first].Groups.Members(directory.GroupID(shop.ID))
				require.Len(c, members.Voters, 4)
				require.Empty(c, members.Leaving)
				require.Positive(c, handOvers.Load())
			})
			nodes[first].Repair.EndMovesBeforeStop(t.Context())
			nodes[0].stop()
			nodes[3].stop()
			nodes[1].write(shop.ID, "without the zone")
		})
	}
}

func TestTwoDrainsOfAnAppsReplicasBothEnd(t *testing.T) { drainTwoReplicas(t) }

// drainTwoReplicas reports whether their hand-overs have overlapped, as a stall of either can let them.
func drainTwoReplicas(t *testing.T) bool {
	nodes := newNodes(t, 5)
	var handingOver atomic.Int64
	var overlapped atomic.Bool
	for _, n := range nodes {
		n.cfg.Hooks.Movable = func(app.ID) bool { return false }
		n.cfg.Hooks.Leave = func(ctx context.Context, id app.ID, successor peer.ID, _ uint64, swap func() error) error {
			defer handingOver.Add(-1)
			if handingOver.Add(1) > 1 {
				overlapped.Store(true)
			}
			wait.For(ctx, 6*n.cfg.ProbeGap)
			return swap()
		}
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	nodes[2].write(shop.ID, "kept")
	for _, n := range nodes[:2] {
		require.NoError(t, n.Members.SetDraining(true))
	}
	nodes[2].awaitVoters(shop, nodes[2].id(), nodes[3].id(), nodes[4].id())
	nodes[4].requireHas(shop.ID, "kept")
	return overlapped.Load()
}

// The change lets the stack run on the mover again.
func TestASwapFailsAfterAnyChangeOfMembers(t *testing.T) {
	nodes := newNodes(t, 4)
	outcome := make(chan error, 1)
	var tries atomic.Int64
	nodes[0].cfg.Hooks.Leave = func(_ context.Context, id app.ID, successor peer.ID, _ uint64, swap func() error) error {
		if tries.Add(1) > 1 {
			return swap()
		}
		assert.NoError(t, nodes[0].lead(id, func(ctx context.Context, g *group.Handle) error { return g.Replace(ctx, successor, 0) }))
		err := swap()
		outcome <- err
		return err
	}
	for _, n := range nodes {
		n.cfg.Hooks.Movable = func(app.ID) bool { return false }
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	require.NoError(t, nodes[0].Members.SetDraining(true))
	nodes[1].awaitVoters(shop, nodes[1].id(), nodes[2].id(), nodes[3].id())
	err := <-outcome
	require.ErrorContains(t, err, "have changed")
	require.NotErrorIs(t, err, repair.ErrMayHaveLeft)
}

func TestAMoveThatGaveWayToAWakeEndsOnceTheAppSleeps(t *testing.T) {
	nodes := newNodes(t, 4)
	var runs, gaveWay atomic.Bool
	for _, n := range nodes {
		n.cfg.Hooks.Movable = func(app.ID) bool { return false }
	}
	nodes[0].cfg.Hooks.Use = func(app.ID) repair.Use {
		if runs.Load() {
			return repair.RunsHere
		}
		return repair.SleepsHere
	}
	nodes[0].cfg.Hooks.Leave = func(_ context.Context, _ app.ID, _ peer.ID, _ uint64, swap func() error) error {
		if gaveWay.Load() {
			assert.False(t, runs.Load())
			return swap()
		}
		runs.Store(true)
		assert.NoError(t, nodes[0].Members.SetDraining(false)) // so that nothing else gives it a reason to leave
		gaveWay.Store(true)
		return repair.ErrInUse
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	require.NoError(t, nodes[0].Members.SetDraining(true))
	eventually(t, func(c *assert.CollectT) { require.True(c, gaveWay.Load()) })
	never(t, func() bool {
		members, _ := nodes[0].Groups.Members(directory.GroupID(shop.ID))
		return len(members.Voters) != 3
	}, 3*nodes[0].Repair.Tick, nodes[0].Repair.Tick/10)
	runs.Store(false)
	nodes[1].awaitVoters(shop, nodes[1].id(), nodes[2].id(), nodes[3].id())
}

func TestALearnerThatRefusedItsMoveIsDroppedAtOnce(t *testing.T) {
	nodes := newNodes(t, 4)
	var refuses atomic.Bool
	for _, n := range nodes {
		n.cfg.Hooks.Movable = func(app.ID) bool { return false }
	}
	nodes[0].cfg.Hooks.Supply = func(context.Context, app.ID, peer.ID) error {
		if refuses.Load() {
			return syscall.ENOSPC
		}
		return nil
	}
	nodes[0].cfg.Hooks.Leave = func(_ context.Context, _ app.ID, _ peer.ID, _ uint64, swap func() error) error {
		assert.NoError(t, nodes[0].Members.SetDraining(false)) // so that the move is not tried again
		refuses.Store(true)
		return swap()
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	require.NoError(t, nodes[0].Members.SetDraining(true))
	awaitThreeVotersAgain(t, nodes[0], shop.ID, patience) // others would wait for three times that
}
