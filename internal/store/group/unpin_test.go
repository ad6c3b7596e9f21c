package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFollowerRestsWithItsLeaderWhileTheThirdIsAway(t *testing.T) {
	t.Parallel()
	for _, usedFor := range []time.Duration{0, time.Second, 5 * time.Second} {
		inCluster(t, 3, func(c *cluster) {
			c.create(1, 2, 3)
			c.isolate(3, true)
			g := c.lead(1)
			c.write(1, 0, 1)
			time.Sleep(usedFor)
			require.NoError(c.t, g.Confirm(c.ctx()))
			g.Close()
			time.Sleep(c.tuning.Linger + time.Second)
			require.Zero(c.t, c.host(2).Stats().Loaded, "after a use of %v", usedFor)
		})
	}
}
