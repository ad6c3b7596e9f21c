package group_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

func TestMachinesThatWereAllGivenUpButAreWholeComeBack(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 3)
		time.Sleep(time.Minute)
		for id := range c.nodes {
			c.host(id).Damaged(testGroup)
		}
		c.requireDormant()
		c.write(2, 3, 1)
		c.requireRecords(2, 4)
	})
}

// A volume that meets a bad block asks for the members, to fetch it from them.
func TestAMachineThatIsBeingCheckedCanAskForItsMembers(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 3)
		g := c.lead(1)
		var asked atomic.Bool
		c.nodes[1].onOpen.Store(new(func() {
			members, err := c.host(1).Members(testGroup)
			assert.NoError(c.t, err)
			assert.Equal(c.t, []peer.ID{1, 2, 3}, members.Voters)
			asked.Store(true)
		}))
		c.isolate(1, true)
		c.host(1).Damaged(testGroup)
		for range 100 { // which keeps the replica loaded
			time.Sleep(100 * time.Millisecond)
			require.Error(c.t, g.Lead(c.within(time.Millisecond)))
		}
		g.Close()
		require.True(c.t, asked.Load())
		c.isolate(1, false)
		c.write(1, 3, 1)
	})
}

func TestALoneVoterIsNotGivenUpForALearnerThatHasNoCopy(t *testing.T) {
	t.Parallel()
	inCluster(t, 2, func(c *cluster) {
		c.create(1)
		c.write(1, 0, 3)
		c.nodes[2].kill()
		g := c.lead(1)
		require.NoError(c.t, g.Enrol(c.ctx(), 2))
		c.host(1).Damaged(testGroup)
		g.Close()
		time.Sleep(time.Millisecond)
		require.Zero(c.t, c.host(1).Stats().Damaged)
		time.Sleep(time.Second)
		c.write(1, 3, 1)
	})
}
