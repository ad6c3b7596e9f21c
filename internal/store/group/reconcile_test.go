package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAVoterThatMissedItsLeadersDepartureCatchesUpWhileTheOthersStayLoaded(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		c.isolate(3, true)
		require.NoError(t, g.Replace(c.ctx(), 1, 4))
		g.Close()
		c.isolate(3, false)
		time.Sleep(c.tuning.PinnedLinger / 6)
		c.requireVoters(2, 3, 4)
		c.requireDormant()
	})
}
