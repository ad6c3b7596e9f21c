package cluster_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

// The replicas are too few for their number to move any.
func TestANewNodeGetsItsZonesHeavyReplicas(t *testing.T) {
	nodes := newNodes(t, 5)
	free, err := statefile.FreeBytes(filepath.Dir(nodes[0].cfg.Dir))
	require.NoError(t, err)
	heavyBytes := free / 20
	for i, n := range nodes {
		n.cfg.Zone = "abcab"[i : i+1]
		n.cfg.Weigh = func(id app.ID) placement.Weight {
			if strings.HasPrefix(id.Name(), "heavy") {
				return placement.Weight{Bytes: heavyBytes}
			}
			return placement.Weight{}
		}
	}
	start(nodes[:3]...)
	var apps []directory.App
	for i := range 5 {
		apps = append(apps, nodes[0].deploy(fmt.Sprint("heavy-", i)), nodes[0].deploy(fmt.Sprint("light-", i)))
	}
	for _, a := range apps {
		nodes[0].write(a.ID, "grows")
	}
	start(nodes[4])
	require.NoError(t, nodes[4].Members.SetDraining(true))
	calm := keepChanging(nodes[4])
	start(nodes[3])
	eventually(t, func(c *assert.CollectT) {
		for i, want := range map[int][2]int64{0: {8, 3 * heavyBytes}, 1: {10, 5 * heavyBytes}, 3: {2, 2 * heavyBytes}} {
			load := nodes[2].Members.LoadOf(nodes[i].id())
			require.Equal(c, want, [2]int64{int64(load.Replicas), load.Bytes}, "node %d", i)
		}
	})
	calm()
	requireOnly(nodes[:4], apps...)
}

func TestOnlyReplicasWithoutImagesCrossToAnotherPlatform(t *testing.T) {
	nodes := newNodes(t, 5)
	free, err := statefile.FreeBytes(filepath.Dir(nodes[0].cfg.Dir))
	require.NoError(t, err)
	for i, n := range nodes {
		n.cfg.Platform.Build = uint64(10 + i/3*10)
		n.cfg.Weigh = func(app.ID) placement.Weight { return placement.Weight{Bytes: free / 20} }
		n.cfg.Hooks.Use = func(id app.ID) repair.Use {
			if strings.HasPrefix(id.Name(), "imaged") {
				return repair.SleepsHere
			}
			return repair.OnlyVotes
		}
	}
	start(nodes[:3]...)
	want := map[string]int{}
	for i := range 3 {
		want[fmt.Sprint("imaged-", i)], want[fmt.Sprint("bare-", i)] = 0, 1
	}
	for name := range want {
		nodes[0].write(nodes[0].deploy(name).ID, "grows")
	}
	start(nodes[3:]...)
	eventually(t, func(c *assert.CollectT) {
		crossed := map[string]int{}
		for name := range want {
			now, err := nodes[0].Directory.Lookup(t.Context(), name)
			require.NoError(c, err)
			require.Len(c, now.Replicas, 3)
			crossed[name] = len(slices.DeleteFunc(slices.Clone(now.Replicas), func(id peer.ID) bool { return id != nodes[3].id() && id != nodes[4].id() }))
		}
		require.Equal(c, want, crossed)
	})
}

func TestNoReplicaIsEvenedOutWhileItsStackGetsAStandby(t *testing.T) {
	nodes := newNodes(t, 4)
	free, err := statefile.FreeBytes(filepath.Dir(nodes[0].cfg.Dir))
	require.NoError(t, err)
	var copied atomic.Bool
	var asked atomic.Int64
	for i, n := range nodes {
		n.cfg.Zone = "abca"[i : i+1]
		n.cfg.Weigh = func(app.ID) placement.Weight { return placement.Weight{Bytes: free / 20} }
	}
	nodes[1].cfg.Hooks.Copying = func(app.ID) bool { asked.Add(1); return !copied.Load() }
	start(nodes[:3]...)
	for i := range 3 {
		nodes[0].write(nodes[0].deploy(fmt.Sprint("sleeper-", i)).ID, "grows")
	}
	start(nodes[3])
	replicas := func() int { return nodes[3].Members.Acquaintances()[0].Replicas }
	eventually(t, func(c *assert.CollectT) { require.Greater(c, asked.Load(), int64(6)) })
	require.Zero(t, replicas())
	copied.Store(true)
	eventually(t, func(c *assert.CollectT) { require.Equal(c, 1, replicas()) })
}

func TestAPickRenewsTheLoadsOfThePicked(t *testing.T) {
	nodes := newNodes(t, 3)
	var bytes atomic.Int64
	for _, n := range nodes {
		n.cfg.ProbeGap = 3 * time.Second
		n.cfg.Weigh = func(app.ID) placement.Weight { return placement.Weight{Bytes: bytes.Load()} }
	}
	start(nodes...)
	a := nodes[0].deploy("first")
	require.Eventually(t, func() bool {
		if nodes[0].Members.LoadOf(nodes[1].id()).Bytes == bytes.Load() {
			bytes.Add(1)
		}
		nodes[1].Reweigh(a.ID)
		_, err := nodes[0].Placement.Pick(t.Context())
		return err == nil && bytes.Load() > 100 // more reports than a minute's probes bring
	}, time.Minute, time.Millisecond)
}

// keepChanging makes news of a node more often than load must be uneven for, as there is in any large fleet.
func keepChanging(n *node) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var changing sync.WaitGroup
	changing.Go(func() {
		for wait.For(ctx, 6*n.cfg.ProbeGap) {
			n.Members.Retire(n.id()) // which it denies at once
		}
	})
	stop = func() { cancel(); changing.Wait() }
	n.t.Cleanup(stop)
	return stop
}
