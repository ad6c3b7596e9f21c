package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/disk"
)

func TestAGroupIsUnbegunOnlyIfAllItsVotersSaySo(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		unbegun := func() bool {
			is, err := c.host(3).Unbegun(c.ctx(), testGroup, []peer.ID{1, 2, 3})
			require.NoError(c.t, err)
			return is
		}
		c.isolate(1, true)
		require.False(c.t, unbegun())
		c.isolate(1, false)
		require.True(c.t, unbegun())
		c.create(1, 2, 3)
		require.True(c.t, unbegun())
		c.write(1, 0, 1)
		require.False(c.t, unbegun())
	})
}

func TestAVoterThatMissedTheCreationMakesAQuorumWithOneOther(t *testing.T) {
	t.Parallel()
	for _, rebooted := range []bool{false, true} {
		inCluster(t, 3, func(c *cluster) {
			c.meet()
			if c.nodes[3].kill(); rebooted {
				c.nodes[3].losePower(1)
			}
			c.create(1, 2, 3)
			c.write(1, 0, 200)
			c.nodes[2].kill()
			c.nodes[3].start()
			time.Sleep(time.Minute)
			require.Equal(c.t, !rebooted, c.host(3).Holds(testGroup))
			c.nodes[2].gone.Store(rebooted)
			time.Sleep(time.Minute)
			c.write(1, 200, 1)
			c.write(3, 201, 1)
		})
	}
}

func TestAVoterWhoseDiskPredatesTheCreationDoesNotBeginEmpty(t *testing.T) {
	t.Parallel()
	for _, rebooted := range []bool{false, true} {
		inCluster(t, 3, func(c *cluster) {
			c.meet()
			c.create(1, 2, 3)
			c.nodes[1].kill()
			c.write(2, 0, 1)
			c.nodes[2].kill()
			if c.nodes[3].kill(); rebooted {
				c.nodes[3].losePower(1)
			}
			c.nodes[3].disk = disk.NewMemory()
			c.nodes[1].start()
			c.nodes[3].start()
			time.Sleep(time.Minute)
			require.False(c.t, c.host(3).Holds(testGroup))
		})
	}
}

func TestTwoVotersWithoutALogAreFilledByTheThirdAndNeverOutvoteIt(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.nodes[3].losePower(1)
		c.create(1, 2, 3)
		c.write(1, 0, 2)
		c.nodes[2].losePower(1)
		c.nodes[2].disk = disk.NewMemory()
		c.nodes[2].start()
		c.nodes[3].start()
		time.Sleep(time.Minute)
		c.write(3, 2, 1)
		c.requireDormant()
		c.requireRecords(2, 3)
	})
}

// meet has the nodes share another group, as they do the directory's.
func (c *cluster) meet() {
	require.NoError(c.t, c.host(1).Create(c.ctx(), "shard", []peer.ID{1, 2, 3}))
	time.Sleep(time.Minute)
}
