package faults

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// nodeID returns the identity under which the node says that it is up.
func nodeID(t *testing.T, c *harness.Cluster, n *dev.Node) (id string) {
	c.Eventually(n.Name+" has one identity", func() bool {
		nodes, err := c.API(n).Nodes(c.Context(), client.NodeQuery{State: "up", Paging: client.Paging{Prefix: n.Name}})
		if err == nil && len(nodes) == 1 {
			id = nodes[0].ID
		}
		return id != ""
	})
	return id
}

// checkRefuses watches a node that has been started beside a survivor, if any, which is no quorum.
func (a *tenant) checkRefuses(n *dev.Node) {
	a.t.Helper()
	require.NoError(a.t, n.Start())
	const longerThanFoundingTakes = 3 * time.Second
	var since time.Time
	a.Eventually(n.Name+" has refused for a while", func() bool {
		reply, err := harness.Send(a.Context(), n, http.MethodGet, a.name, "/read", "")
		if err != nil {
			return false
		}
		require.Equal(a.t, http.StatusServiceUnavailable, reply.Status, reply.Body)
		if since.IsZero() {
			since = time.Now()
		}
		return time.Since(since) > longerThanFoundingTakes
	})
}

func TestWipedFirstNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first := c.Nodes[0]
	a := deployTenant(t, c, "tally", first)
	oldID := nodeID(t, c, first)
	a.sleep()
	a.awaitRest(c.Nodes...)
	c.Kill()
	require.NoError(t, os.RemoveAll(first.Dir))

	a.checkRefuses(first) // a cluster of its own would say 404
	c.Restart(c.Others(first)...)
	require.NotEqual(t, oldID, nodeID(t, c, first))
	a.awaitRest(c.Nodes...)
	a.read(first)
	a.proveReplica(first)
}

// Only the owner and one follower have the last write. The owner's disk goes back, and the
// follower is away: the two that are left must not agree on the past.
func TestRolledBackDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	victim, witness, laggard := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	a := deployTenant(t, c, "tally", victim)
	oldID := nodeID(t, c, victim)
	a.sleep()
	a.awaitRest(c.Nodes...)
	victim.Kill()
	snapshot := harness.TempDir(t)
	copyTree(t, victim.Dir, snapshot)
	c.Restart(victim)
	a.writeAndRead(victim)
	a.sleep()
	a.awaitRest(c.Nodes...)

	laggard.Kill()
	a.writeAndRead(victim)
	victim.Kill()
	witness.Kill()
	require.NoError(t, os.RemoveAll(victim.Dir))
	copyTree(t, snapshot, victim.Dir)
	require.NoError(t, laggard.Start())
	a.checkRefuses(victim)

	c.Restart(witness)
	a.read(victim)
	require.NotEqual(t, oldID, nodeID(t, c, victim))
	a.sleep()
	a.awaitRest(c.Nodes...)
	a.proveReplica(victim)
}

func TestLostReplicaIsReplacedAsleep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--repair-after", "3s")
	lost := c.Nodes[2]
	a := deployTenant(t, c, "tally", c.Nodes[0])
	a.loadBallast()
	c.Tidewell("env", "set", a.name, "LABEL=second")
	a.writeAndRead(c.Nodes[0])
	a.sleep()
	before := c.Status(a.name)

	lost.Kill()
	require.NoError(t, os.RemoveAll(lost.Dir))
	fresh, err := c.AddNode(c.Context())
	require.NoError(t, err)
	c.Eventually("the replica is replaced", func() bool {
		require.Empty(t, harness.Processes(a.id))
		replicas := c.Status(a.name).Replicas
		return slices.Contains(replicas, fresh.Name) && !slices.Contains(replicas, lost.Name)
	})
	require.Equal(t, before.Epoch, c.Status(a.name).Epoch, "the stack was woken")

	// The new replica must have the release of its own, before the last copy could be lost.
	c.Eventually("the release has been copied", func() bool {
		release, _ := a.checkpoint(fresh).Release()
		copies, _ := filepath.Glob(filepath.Join(fresh.Dir, "releases", "v*", release.Bundle))
		return release.Bundle != "" && len(copies) > 0
	})
	a.proveReplica(fresh)
	require.Equal(t, "second", a.read(fresh).Label)
	a.ballast(fresh)
}

func TestLostStandbyIsMadeUpForBeforeTheHomeDies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--repair-after", "3s")
	home := c.Nodes[0]
	a := deployTenant(t, c, "tally", home)
	before := a.read(home)
	a.sleep()
	lost := a.awaitStandby()
	lost.Kill()
	require.NoError(t, os.RemoveAll(lost.Dir))
	fresh, err := c.AddNode(c.Context())
	require.NoError(t, err)
	a.awaitStandby()
	a.awaitRest(c.Others(lost)...)
	a.awaitVoters(c.Others(lost)...) // until then the lost node's vote counts, and the home would be the second of three

	home.Kill()
	require.Equal(t, before, a.read(fresh), "its memory and its cache are kept")
}
