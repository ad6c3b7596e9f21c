package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/group"
)

func TestOneOfAPairOutlivesTheOtherUnlessItsDiskWentBack(t *testing.T) {
	t.Parallel()
	for _, wentBack := range []bool{false, true} {
		inCluster(t, 3, func(c *cluster) {
			c.create(1, 2, 3)
			c.nodes[3].kill()
			g := c.open(1)
			require.NoError(t, g.Lead(c.ctx()))
			require.NoError(t, g.Replace(c.ctx(), 3, 0))
			require.NoError(t, g.Enrol(c.ctx(), 3))
			c.nodes[3].start()
			snapshot := c.nodes[1].disk.Snapshot()
			c.write(1, 0, 2)
			require.ErrorIs(t, c.host(1).Outlive(testGroup, 3), group.ErrNotStranded)

			c.nodes[2].kill()
			require.Error(t, g.Replace(c.ctx(), 0, 3), "a promotion that stays in the log")
			g.Close()
			if c.nodes[2].gone.Store(true); wentBack {
				c.nodes[1].kill()
				c.nodes[1].disk = snapshot
				c.nodes[1].start()
				time.Sleep(time.Minute)
				require.ErrorIs(t, c.host(1).Outlive(testGroup, 3), group.ErrMayLack)
				return
			}
			require.NoError(t, c.host(1).Outlive(testGroup, 3))
			c.write(1, 2, 1)
			c.requireRecords(3, 3)
		})
	}
}
