package group_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
	"tidewell/internal/peer"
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
