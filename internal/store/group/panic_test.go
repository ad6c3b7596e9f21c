package group_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/group/grouptest"
)

func TestAPanicInOneMachineStopsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	inCluster(t, 1, func(c *cluster) {
		c.create(1)
		g := c.lead(1)
		defer g.Close()
		_, _, err := g.Propose([]byte(grouptest.Poison)).Wait(c.ctx())
		require.ErrorContains(c.t, err, grouptest.Poison)
	})
}
