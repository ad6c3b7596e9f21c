package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// deploySome makes stacks on up to three nodes, each with its name as its last record.
func deploySome(n *node, count int) (apps []directory.App) {
	for i := range count {
		a := n.deploy(fmt.Sprint("app-", i))
		n.write(a.ID, a.ID.Name())
		apps = append(apps, a)
	}
	return apps
}

func TestOneNodeGrowsToThreeAndOutlivesItsFounder(t *testing.T) {
	nodes := newNodes(t, 3)
	nodes[0].cfg.Join = nodes[0].cfg.Join[:1]
	start(nodes[0])
	apps := deploySome(nodes[0], 3)
	start(nodes[1:]...)
	requireOnly(nodes, apps...)

	// With no seed to ask, the wiped founder relies on the survivors' knock.
	nodes[0].cfg.Join = nil
	nodes[0].wipe()
	nodes[1].requireHas(apps[0].ID, "app-0")
	start(nodes[0])
	requireOnly(nodes, apps...)
	nodes[0].requireHas(apps[1].ID, "app-1")
}

func TestLostNodesAreReplacedOneAfterAnother(t *testing.T) {
	nodes := newNodes(t, 5)
	for _, n := range nodes {
		n.cfg.RepairAfter = 500 * time.Millisecond
	}
	start(nodes[:3]...)
	apps := deploySome(nodes[0], 5)
	start(nodes[3:]...)
	requireOnly(nodes, apps...)
	for range 2 {
		nodes[0].stop()
		nodes = nodes[1:]
		requireOnly(nodes, apps...)
	}
	for _, a := range apps {
		nodes[2].requireHas(a.ID, a.ID.Name())
	}
}

func TestDrainHandsOverEveryStack(t *testing.T) {
	nodes := newNodes(t, 4)
	var attempts sync.Map
	nodes[0].cfg.Hooks.Leave = func(_ context.Context, id app.ID, successor peer.ID, _ uint64, swap func() error) error {
		if _, again := attempts.LoadOrStore(id, successor); !again {
			return errors.New("the first attempt fails")
		}
		return swap()
	}
	nodes[1].cfg.Hooks.Movable = func(app.ID) bool { return false }
	nodes[0].cfg.Hooks.Movable, nodes[2].cfg.Hooks = nodes[1].cfg.Hooks.Movable, nodes[1].cfg.Hooks
	start(nodes[:3]...)
	apps := deploySome(nodes[0], 6)
	require.ErrorIs(t, nodes[1].Repair.Drain(t.Context(), nodes[0].id(), nil), repair.ErrTooFewNodes)

	start(nodes[3])
	eventually(t, func(c *assert.CollectT) { require.Equal(c, 4, nodes[0].Members.Count()) })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, nodes[1].Repair.Drain(ctx, nodes[0].id(), nil))
	require.Empty(t, nodes[0].Groups.List())
	requireOnly(nodes[1:], apps...)
	for _, a := range apps {
		successor, _ := attempts.Load(a.ID)
		require.Equal(t, nodes[3].id(), successor)
		nodes[3].requireHas(a.ID, a.ID.Name())
	}
}

// A poll that a partition has held up arrives like this one, after the undrain.
func TestAnUndrainOutlastsTheDrainsPolls(t *testing.T) {
	nodes := newNodes(t, 4)
	nodes[0].cfg.Hooks.Leave = func(context.Context, app.ID, peer.ID, uint64, func() error) error { return errors.New("it stays") }
	start(nodes...)
	deployOn("shop", nodes[:3]...)
	eventually(t, func(c *assert.CollectT) { require.Equal(c, 4, nodes[0].Members.Count()) })
	for range 2 { // an undrain does not bar the next drain
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		undrain := sync.OnceFunc(func() {
			require.True(t, nodes[0].Members.Self().Draining)
			require.NoError(t, nodes[2].Repair.Undrain(ctx, nodes[0].id()))
		})
		err := nodes[1].Repair.Drain(ctx, nodes[0].id(), func(repair.Progress) { undrain() })
		require.False(t, nodes[0].Members.Self().Draining)
		require.ErrorIs(t, err, repair.ErrUndone)
	}
}

func TestReplicasMoveToNewMachinesAndEvenOut(t *testing.T) {
	nodes := newNodes(t, 4)
	nodes[1].cfg.Machine = nodes[0].cfg.Machine
	start(nodes[:3]...)
	apps := deploySome(nodes[0], 12)
	start(nodes[3])
	eventually(t, func(c *assert.CollectT) {
		for _, a := range apps {
			now, err := nodes[0].Directory.Lookup(t.Context(), a.ID.Name())
			require.NoError(c, err)
			require.Len(c, now.Replicas, 3)
			require.False(c, slices.Contains(now.Replicas, nodes[0].id()) && slices.Contains(now.Replicas, nodes[1].id()))
		}
	})
	requireOnly(nodes, apps...)
}

// A node runs only a few changes at once, and other groups may need them.
func TestAMoveIsGivenUpWithItsQuorum(t *testing.T) {
	nodes := newNodes(t, 4)
	var copying atomic.Bool
	nodes[3].cfg.OpenMachine = func(id app.ID, dir string) (group.Machine, error) {
		copying.Store(true)
		<-t.Context().Done()
		return openTape(id, dir)
	}
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	nodes[0].write(a.ID, "leads")
	g, err := nodes[0].Groups.Open(directory.GroupID(a.ID))
	require.NoError(t, err)
	defer g.Close()
	require.NoError(t, nodes[0].Members.SetDraining(true))
	eventually(t, func(c *assert.CollectT) { require.True(c, copying.Load()) })
	nodes[1].stop()
	nodes[2].stop()

	eventually(t, func(c *assert.CollectT) {
		// This changes nothing, but is refused during another change.
		if err := g.Replace(t.Context(), 0, nodes[0].id()); err != nil {
			require.ErrorIs(c, err, group.ErrNotLeader)
		}
	})
}

func TestADrainDoesNotWaitOutAnAbandonedMove(t *testing.T) {
	nodes := newNodes(t, 4)
	for _, n := range nodes {
		n.cfg.ProbeGap *= 2 // so that a move may take twice the patience
	}
	start(nodes...)
	a, target := deployOn("shop", nodes[:3]...), nodes[3].id()
	nodes[3].stop()
	eventually(t, func(c *assert.CollectT) {
		require.NoError(c, nodes[0].lead(a.ID, func(ctx context.Context, g *group.Handle) error {
			ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
			defer cancel()
			assert.Error(c, g.Replace(ctx, nodes[2].id(), target))
			assert.NotEmpty(c, g.Members().Learners)
			return nil
		}))
	})
	start(nodes[3])
	nodes[0].write(a.ID, "fills the learner")
	eventually(t, func(c *assert.CollectT) { require.True(c, nodes[3].Groups.Holds(directory.GroupID(a.ID))) })

	require.NoError(t, nodes[3].Members.SetDraining(true))
	requireOnly(nodes[:3], a)
	eventually(t, func(c *assert.CollectT) { require.Empty(c, nodes[3].Groups.List()) })
}
