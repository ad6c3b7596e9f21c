package group_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
