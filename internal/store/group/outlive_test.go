package group_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/disk"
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

// demote leaves nodes 1 and 2 as a pair, and the third as a learner that is down.
func (c *cluster) demote() {
	c.create(1, 2, 3)
	c.nodes[3].kill()
	g := c.lead(1)
	defer g.Close()
	require.NoError(c.t, errors.Join(g.Replace(c.ctx(), 3, 0), g.Enrol(c.ctx(), 3)))
}

func (n *node) fill() {
	n.hookDisk(func(op, _ string) error {
		if op == "write" || op == "create" {
			return syscall.ENOSPC
		}
		return nil
	})
}

// fillAt fills the node's disk between the two steps of a change of voters.
func (n *node) fillAt(leader *group.Handle) {
	n.hookDisk(func(op, _ string) error {
		if op == "write" && len(leader.Members().Outgoing) > 0 {
			n.fill()
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestAVoterIsNotDroppedBesideOneThatStoresNothing(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		defer g.Close()
		c.nodes[2].fill()
		c.nodes[3].kill()
		require.Error(t, g.Replace(c.ctx(), 3, 0))
		c.nodes[3].start()
		time.Sleep(time.Minute)
		c.write(1, 0, 1)
		require.Len(t, g.Members().Voters, 3)
	})
}

func TestOneOfAPairOutlivesAFullDiskWhichThenPassesNoOldDisk(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.demote()
		c.write(2, 0, 1)
		time.Sleep(time.Minute)
		snapshot := c.nodes[1].disk.Snapshot()
		c.nodes[2].fill()
		c.nodes[3].start()
		require.NoError(t, c.host(1).Outlive(testGroup, 3, 2))
		c.nodes[2].kill()
		c.write(1, 1, 1)
		c.requireRecords(3, 2)

		c.nodes[3].kill()
		c.nodes[1].losePower(1)
		c.nodes[1].disk = snapshot
		c.nodes[2].hookDisk(nil)
		c.nodes[2].start()
		c.nodes[1].start()
		g := c.open(2)
		defer g.Close()
		require.Error(t, g.Lead(c.ctx()), "the old pair goes on without a record")
	})
}

func TestAVoterIsOutlivedInTheMiddleOfAChange(t *testing.T) {
	t.Parallel()
	for _, promotes := range []bool{false, true} {
		for _, losesLog := range []bool{false, true} {
			inCluster(t, 3, func(c *cluster) {
				var old, fresh peer.ID = 3, 0
				if promotes {
					c.demote()
					c.nodes[3].start()
					old, fresh = 0, 3
				} else {
					c.create(1, 2, 3)
				}
				c.write(1, 0, 2)
				g := c.lead(1)
				c.nodes[2].fillAt(g)
				require.Error(t, g.Replace(c.ctx(), old, fresh))
				require.NotEmpty(t, g.Members().Outgoing)
				g.Close()

				var unfit []peer.ID
				if losesLog {
					require.Error(t, c.host(1).Outlive(testGroup, 3, 2), "with its log it could still commit with the third")
					c.nodes[2].kill()
					c.nodes[2].disk = disk.NewMemory()
					c.nodes[2].start()
					unfit = []peer.ID{2}
				} else {
					c.nodes[2].kill()
					c.nodes[2].gone.Store(true)
				}
				c.nodes[3].kill()
				require.Error(t, c.host(1).Outlive(testGroup, 3, unfit...), "the third may have later commits")
				c.nodes[3].start()
				require.NoError(t, c.host(1).Outlive(testGroup, 3, unfit...))
				c.write(1, 2, 1)
				c.requireRecords(3, 3)
			})
		}
	}
}

func TestAnOldDiskGivesNoCopyToItsFormerPartner(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.demote()
		c.write(1, 0, 1)
		time.Sleep(time.Minute)
		snapshot := c.nodes[1].disk.Snapshot()
		c.nodes[3].start()
		g := c.lead(1)
		require.NoError(t, errors.Join(g.Replace(c.ctx(), 0, 3), g.Replace(c.ctx(), 2, 0)))
		g.Close()
		c.write(1, 1, 1)
		time.Sleep(time.Minute)
		require.False(t, c.host(2).Holds(testGroup))

		c.nodes[1].losePower(1)
		c.nodes[1].disk = snapshot
		c.nodes[3].fill() // so it answers, and brings nobody up to date
		c.nodes[1].start()
		g = c.open(1)
		defer g.Close()
		require.Error(t, g.Lead(c.ctx()))
		require.False(t, c.host(2).Holds(testGroup), "it could vouch for the old disk")
	})
}

func TestARebootedPairDoesNotAwaitALearnerThatWasAboutToVote(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.demote()
		g := c.lead(1)
		require.Error(t, g.Replace(c.ctx(), 0, 3))
		g.Close()
		c.nodes[2].losePower(1)
		c.nodes[2].start()
		c.write(2, 0, 1)
	})
}

func TestADemotedVoterKeepsItsPlaceUntilItsSuccessorVotes(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.demote()
		c.write(1, 0, 1)
		c.nodes[4].atFloor.Store(true)
		g := c.lead(1)
		defer g.Close()
		require.Error(t, g.Replace(c.ctx(), 3, 4))
		require.Equal(t, []peer.ID{3, 4}, g.Members().Learners)

		c.nodes[3].disk = disk.NewMemory() // as if it had been down when the group was made
		c.nodes[3].atFloor.Store(true)
		c.nodes[3].start()
		require.NoError(t, g.Replace(c.within(time.Minute), 0, 3))
		require.Empty(t, g.Members().Learners)
	})
}

func TestADemotionGoesBeforeACopyThatTakesLong(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.create(1, 2, 3)
		c.nodes[3].kill()
		c.nodes[4].kill()
		g := c.lead(1)
		defer g.Close()
		replaced := make(chan error)
		go func() { replaced <- g.Replace(c.within(time.Hour), 3, 4) }()
		time.Sleep(time.Second)
		require.NoError(t, errors.Join(g.Replace(c.ctx(), 3, 0), g.Enrol(c.ctx(), 3)))
		require.Error(t, <-replaced)
		require.Equal(t, []peer.ID{3, 4}, g.Members().Learners)
	})
}

// outliveUnheard has nodes 1 and 3 commit a second record without node 2, whose disk was full, and which is down before it hears of that.
func (c *cluster) outliveUnheard() {
	c.demote()
	c.write(2, 0, 1)
	time.Sleep(time.Minute)
	c.nodes[3].start()
	require.NoError(c.t, c.host(1).Outlive(testGroup, 3, 2))
	c.nodes[2].kill()
	c.write(1, 1, 1)
	time.Sleep(time.Minute)
}

func TestAReplicaThatWasOutlivedOutlivesNobody(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.outliveUnheard()
		c.nodes[1].kill()
		c.nodes[3].kill()
		c.nodes[2].start()
		for _, id := range []peer.ID{1, 3} {
			c.nodes[id].gone.Store(true)
			require.Error(t, c.host(2).Outlive(testGroup, 4))
		}
	})
}

func TestAReplicaThatWasOutlivedRefillsNobody(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.outliveUnheard()
		c.nodes[3].kill()
		c.nodes[1].kill()
		c.nodes[1].disk = disk.NewMemory()
		c.nodes[1].start()
		c.nodes[2].start()
		g := c.open(2)
		require.Error(t, g.Lead(c.ctx()), "the old pair goes on without a record")
		g.Close()
		c.nodes[3].start()
		time.Sleep(time.Minute)
		c.write(1, 2, 1)
	})
}

func TestOnlyTheBetterLogGoesOnInTheMiddleOfAChange(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.demote()
		c.nodes[3].start()
		c.write(2, 0, 1)
		g := c.lead(2)
		c.nodes[1].hookDisk(func(string, string) error {
			if len(g.Members().Outgoing) > 0 {
				c.nodes[1].cutFrom.Store(2) // it stores the second step, and the leader never hears of that
			}
			return nil
		})
		require.Error(t, g.Replace(c.ctx(), 0, 3))
		c.isolate(1, true)
		_, _, err := g.Propose(record(1)).Wait(c.ctx())
		require.ErrorIs(t, err, group.ErrOutcomeUnknown)
		c.nodes[1].hookDisk(nil)
		g.Close()
		c.nodes[2].kill()
		c.nodes[2].gone.Store(true)
		c.isolate(1, false)

		require.ErrorIs(t, c.host(1).Outlive(testGroup, 3), group.ErrMayLack)
		require.NoError(t, c.host(3).Outlive(testGroup, 1))
		c.write(3, 2, 1)
		c.requireRecords(1, 3)
	})
}
