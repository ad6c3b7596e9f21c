package group_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

// Two that still run together are a quorum, which nothing can stop: see journal/bugs/fixed/removed-pair-takes-writes.md.
func TestOneNodeThatWasGivenUpTakesNoWrite(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.nodes[2].kill()
		require.NoError(c.t, c.host(3).Salvage(testGroup, func(id peer.ID) bool { return id != 3 }, 0))
		c.write(3, 0, 1)
		g := c.open(1)
		defer g.Close()
		_, _, err := g.LeadWith(c.ctx(), record(0))
		require.Error(c.t, err)
	})
}
