package group_test

import (
	"errors"
	"maps"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

func TestNoFailedCallOfASalvageSpoilsTheLastCopy(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	salvageAfterAMissedMove(t, func(*cluster, func(peer.ID) bool) { time.Sleep(time.Minute) })
}

func TestAReplicaThatMissedAMoveIsFoundStrandedAtOnce(t *testing.T) {
	t.Parallel()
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

// Node 1 has four records, and the others more.
func TestOneWholeReplicaIsSalvagedBesideTwoThatAreDamaged(t *testing.T) {
	t.Parallel()
	nobody := func(peer.ID) bool { return false }
	damages := maps.Clone(logDamages)
	damages["machine lost"] = func(n *node) { n.remove("machine/list") }
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 3, func(c *cluster) {
				c.create(1, 2, 3)
				c.write(1, 0, 4)
				c.requireDormant()
				c.nodes[1].kill()
				c.write(2, 4, 1)
				if name == "machine lost" {
					c.write(2, 5, 1000) // so that their logs drop what node 1 lacks
					time.Sleep(time.Minute)
				}
				for _, id := range []peer.ID{2, 3} {
					c.nodes[id].kill()
				}
				for _, id := range []peer.ID{2, 3} {
					damage(c.nodes[id])
					c.nodes[id].start()
					if g, err := c.host(id).Open(testGroup); err == nil {
						g.Close()
					}
				}
				c.nodes[1].start()
				g := c.open(1)
				require.Error(t, g.Lead(c.within(time.Minute)))
				g.Close()

				standing, err := c.host(1).Consult(c.ctx(), testGroup, nobody)
				require.NoError(t, err)
				require.Equal(t, []peer.ID{2, 3}, standing.Lost)
				require.True(t, standing.Stranded(nobody))
				require.Error(t, c.host(1).Forsake(testGroup), "it is whole")
				require.NoError(t, errors.Join(c.host(2).Forsake(testGroup), c.host(3).Forsake(testGroup)))
				require.NoError(t, c.host(1).Salvage(testGroup, nobody, 2, standing.Lost...))
				c.write(1, 4, 2)
				c.requireDormant()
				c.requireRecords(2, 6)
				require.False(t, c.host(3).Holds(testGroup))
			})
		})
	}
}

func TestAForsakenLogStaysLostWhenItsDiskReadsAgain(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 4)
		c.requireDormant()
		c.isolate(2, true)
		c.nodes[2].hookDisk(func(op, _ string) error {
			if op == "read" {
				return syscall.EIO
			}
			return nil
		})
		for range 3 {
			_ = c.host(2).Verify(testGroup)
			time.Sleep(time.Minute)
		}
		require.NoError(t, c.host(2).Forsake(testGroup))
		c.nodes[2].hookDisk(nil)
		c.nodes[2].losePower(1)
		c.nodes[2].start()
		standing, err := c.host(2).Standing(testGroup)
		require.NoError(t, err)
		require.False(t, standing.Whole)
	})
}
