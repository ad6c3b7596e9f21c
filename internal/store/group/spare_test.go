package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/group"
)

func TestAVoterIsUnfitUntilItIsVouchedForAndHasCaughtUp(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		check := func() error { return c.host(1).CheckVoters(c.ctx(), testGroup) }
		c.create(1, 2, 3)
		c.write(1, 0, 1)
		require.NoError(t, check())
		c.nodes[3].kill()
		c.write(1, 1, 1)
		time.Sleep(time.Minute)
		require.Equal(t, &group.Unfit{Node: 3, Why: "does not answer"}, check())
		c.nodes[3].start()
		require.Equal(t, &group.Unfit{Node: 3, Why: "is behind"}, check())
		time.Sleep(time.Minute)
		require.NoError(t, check())

		c.nodes[2].losePower(1)
		c.nodes[3].kill()
		c.nodes[2].start()
		require.Equal(t, &group.Unfit{Node: 2, Why: "is yet to be vouched for"}, check())
	})
}
