package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/known"
)

func TestASnapshotWithTheMemoryLosesNoWrite(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.rollBack(c.forgettable(1))
		g := c.open(1)
		defer g.Close()
		known.Bug(c.t, "resumed-snapshot-forks", func(t known.T) { require.Error(t, g.Lead(c.ctx())) })
	})
}

func TestTwoNodesThatWereGivenUpTakeNoWrite(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.isolate(3, true)
		require.NoError(c.t, c.host(3).Salvage(testGroup, func(id peer.ID) bool { return id != 3 }, 0))
		c.write(3, 0, 1)
		g := c.open(1)
		defer g.Close()
		_, _, err := g.LeadWith(c.ctx(), record(0))
		known.Bug(c.t, "removed-pair-takes-writes", func(t known.T) { require.Error(t, err) })
	})
}

func TestAnOldDiskAndAFormerMemberMakeNoQuorum(t *testing.T) {
	t.Parallel()
	inCluster(t, 5, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 1)
		time.Sleep(time.Minute)
		c.nodes[3].kill()
		snapshot, g := c.nodes[1].disk.Snapshot(), c.lead(1)
		require.NoError(c.t, g.Replace(c.ctx(), 3, 4))
		require.NoError(c.t, g.Replace(c.ctx(), 2, 5))
		g.Close()
		c.write(1, 1, 1)
		c.nodes[2].kill()
		c.nodes[2].gone.Store(true)
		c.nodes[1].losePower(1)
		c.nodes[1].disk = snapshot
		time.Sleep(time.Minute)
		c.nodes[3].start()
		c.nodes[1].start()
		g = c.open(1)
		defer g.Close()
		err := g.Lead(c.ctx())
		known.Bug(c.t, "old-members-revive", func(t known.T) { require.True(t, err != nil || len(items(g)) == 2, "it leads without a record") })
	})
}
