package group_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/store/group"
)

func TestNoFailedCallOfASalvageSpoilsTheLastCopy(t *testing.T) {
	gone := func(id peer.ID) bool { return id == 2 || id == 3 }
	for failing, reached := int64(1), true; reached; failing++ {
		inCluster(t, 4, func(c *cluster) {
			c.create(1, 2, 3)
			c.write(1, 0, 3)
			time.Sleep(time.Minute)
			c.nodes[2].kill()
			c.nodes[3].kill()
			var calls atomic.Int64
			c.nodes[1].hookDisk(func(string, string) error {
				if calls.Add(1) == failing {
					return syscall.ENOSPC
				}
				return nil
			})
			_ = c.host(1).Salvage(testGroup, gone, 4)
			reached = calls.Load() >= failing
			c.nodes[1].hookDisk(nil)
			time.Sleep(time.Minute)
			if err := c.host(1).Salvage(testGroup, gone, 4); err != nil {
				require.ErrorIs(t, err, group.ErrNotStranded, "after call %d failed", failing)
			}
			c.write(1, 3, 1)
			c.requireDormant()
			c.requireRecords(4, 4)
		})
	}
}

func TestAReplicaThatMissedAMoveLearnsThatItIsStranded(t *testing.T) {
	salvageAfterAMissedMove(t, func(*cluster, func(peer.ID) bool) { time.Sleep(time.Minute) })
}

func TestAReplicaThatMissedAMoveIsFoundStrandedAtOnce(t *testing.T) {
	salvageAfterAMissedMove(t, func(c *cluster, gone func(peer.ID) bool) {
		standing, err := c.host(1).Consult(c.ctx(), testGroup, gone)
		require.NoError(c.t, err)
		require.True(c.t, standing.Stranded(gone))
	})
}

// Node 1 still counts on node 2, which has given its replica to node 4.
func salvageAfterAMissedMove(t *testing.T, learn func(c *cluster, gone func(peer.ID) bool)) {
	inCluster(t, 4, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 3)
		time.Sleep(time.Minute)
		c.nodes[1].kill()
		g := c.lead(3)
		require.NoError(t, g.Replace(c.ctx(), 2, 4))
		g.Close()
		time.Sleep(time.Minute)
		require.False(t, c.host(2).Holds(testGroup))
		c.nodes[3].kill()
		c.nodes[4].kill()

		c.nodes[1].start()
		gone := func(id peer.ID) bool { return id > 2 }
		learn(c, gone)
		require.NoError(t, c.host(1).Salvage(testGroup, gone, 2))
		c.write(1, 3, 1)
		c.requireRecords(1, 4)
	})
}
