package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// absences are the ways in which a node misses something, each with its way back.
var absences = map[string]func(c *cluster, id peer.ID) (back func()){
	"cut off": func(c *cluster, id peer.ID) func() {
		c.isolate(id, true)
		return func() { c.isolate(id, false) }
	},
	"down": func(c *cluster, id peer.ID) func() {
		c.nodes[id].kill()
		return c.nodes[id].start
	},
}

func inEachAbsence(t *testing.T, size int, test func(c *cluster, away func(peer.ID) (back func()))) {
	for name, absence := range absences {
		t.Run(name, func(t *testing.T) {
			inCluster(t, size, func(c *cluster) { test(c, func(id peer.ID) func() { return absence(c, id) }) })
		})
	}
}

func (c *cluster) requireVoters(voters ...peer.ID) {
	c.t.Helper()
	for _, id := range voters {
		members, err := c.host(id).Members(testGroup)
		require.NoError(c.t, err)
		require.Equal(c.t, voters, members.Voters)
		require.Empty(c.t, members.Learners)
		require.Empty(c.t, members.Leaving)
	}
}

func TestStragglerIsBroughtUpToDateWhileDormant(t *testing.T) {
	t.Parallel()
	for _, missed := range []int{3, 500} {
		t.Run(fmt.Sprint(missed, " records"), func(t *testing.T) {
			inEachAbsence(t, 3, func(c *cluster, away func(peer.ID) func()) {
				c.create(1, 2, 3)
				c.write(1, 0, 1)
				c.requireDormant()
				back := away(3)
				c.write(1, 1, missed)
				time.Sleep(time.Hour)
				require.Zero(t, c.host(1).Stats().Loaded)
				back()
				c.requireDormant()
				c.requireRecords(3, 1+missed)
			})
		})
	}
}

func TestVoterThatMissedCreateGetsACopy(t *testing.T) {
	t.Parallel()
	inEachAbsence(t, 3, func(c *cluster, away func(peer.ID) func()) {
		back := away(3)
		c.create(1, 2, 3)
		for _, id := range []peer.ID{1, 2} {
			c.nodes[id].kill()
			c.nodes[id].start()
		}
		back()
		c.requireDormant()
		c.requireVoters(1, 2, 3)
		require.EqualValues(t, 1, c.nodes[3].added.Load())
	})
}

func TestGroupGrowsFromOneVoterAndShrinks(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1)
		c.write(1, 0, 100)
		g := c.lead(1)
		require.NoError(t, g.Replace(c.ctx(), 0, 2))
		c.write(1, 100, 1)
		require.NoError(t, g.Replace(c.ctx(), 0, 3))
		require.NoError(t, g.Replace(c.ctx(), 0, 3), "repeated")
		g.Close()
		c.requireDormant()
		c.requireVoters(1, 2, 3)
		g = c.lead(3)
		require.NoError(t, g.Replace(c.ctx(), 1, 0))
		require.NoError(t, g.Replace(c.ctx(), 3, 0))
		g.Close()
		c.requireDormant()
		c.requireVoters(2)
		c.write(2, 101, 1)
		require.Empty(t, c.host(1).List())
		require.Empty(t, c.host(3).List())
	})
}

func TestOnlyVoterMovesToAnotherNodeAndBack(t *testing.T) {
	t.Parallel()
	inCluster(t, 2, func(c *cluster) {
		c.create(1)
		for i, from := range []peer.ID{1, 2, 1} {
			c.write(from, i, 1)
			g := c.lead(from)
			require.NoError(t, g.Replace(c.ctx(), from, 3-from))
			g.Close()
			c.requireDormant()
			require.False(t, c.host(from).Holds(testGroup))
		}
		c.requireRecords(2, 3)
	})
}

func TestReplicaReplacedWhileAwayIsRemoved(t *testing.T) {
	t.Parallel()
	inEachAbsence(t, 4, func(c *cluster, away func(peer.ID) func()) {
		c.create(1, 2, 3)
		c.write(1, 0, 100)
		c.requireDormant()
		back := away(3)
		g := c.lead(1)
		require.NoError(t, g.Replace(c.ctx(), 3, 4))
		g.Close()
		time.Sleep(time.Hour)
		back()
		time.Sleep(10 * time.Minute)
		c.requireDormant()
		c.requireVoters(1, 2, 4)
		c.requireRecords(4, 100)
		require.False(t, c.host(3).Holds(testGroup))
		require.EqualValues(t, 1, c.nodes[3].removed.Load())
		require.Error(t, c.host(3).Create(c.ctx(), testGroup, []peer.ID{3}), "a late Create must not bring it back empty")
	})
}

func TestLearnerOfAFailedReplaceIsDropped(t *testing.T) {
	t.Parallel()
	inCluster(t, 5, func(c *cluster) {
		c.create(1, 2, 3)
		c.nodes[4].kill()
		g := c.lead(1)
		defer g.Close()
		require.Error(t, g.Replace(c.ctx(), 3, 4))
		require.Equal(t, []peer.ID{4}, g.Members().Learners)
		require.NoError(t, g.Replace(c.ctx(), 3, 5))
		time.Sleep(time.Second)
		c.requireVoters(1, 2, 5)
	})
}

func TestDestroyReachesAReplicaThatWasAway(t *testing.T) {
	t.Parallel()
	inEachAbsence(t, 3, func(c *cluster, away func(peer.ID) func()) {
		c.create(1, 2, 3)
		c.write(1, 0, 10)
		c.requireDormant()
		back := away(3)
		g := c.lead(2)
		require.NoError(t, c.host(1).Destroy(c.ctx(), testGroup))
		require.ErrorIs(t, g.Lead(c.ctx()), group.ErrUnknown)
		g.Close()
		require.NoError(t, c.host(1).Destroy(c.ctx(), testGroup), "repeated")
		time.Sleep(time.Hour)
		back()
		time.Sleep(10 * time.Minute)
		c.requireDormant()
		for id, n := range c.nodes {
			require.Empty(t, c.host(id).List())
			require.EqualValues(t, 1, n.removed.Load())
			names, err := n.disk.Mount(nil).List("/groups")
			require.NoError(t, err)
			require.Equal(t, []string{string(testGroup) + "@destroyed.10957"}, names) // the fake clock's first day
		}
		require.Error(t, c.host(1).Create(c.ctx(), testGroup, []peer.ID{1, 2, 3}))
	})
}

func TestGroupsShareOneQuestionAfterANodeThatHasLeft(t *testing.T) {
	t.Parallel()
	const groups = 50
	inCluster(t, 3, func(c *cluster) {
		id := func(i int) group.ID { return group.ID(fmt.Sprint("app-test.", i)) }
		for i := range groups {
			require.NoError(t, c.host(1).Create(c.ctx(), id(i), []peer.ID{1, 2, 3}))
		}
		c.requireDormant()
		c.isolate(3, true)
		for i := range groups {
			require.NoError(t, c.host(1).Destroy(c.ctx(), id(i)))
		}
		time.Sleep(time.Hour)
		before := c.messages.Load()
		time.Sleep(time.Hour)
		require.Less(t, c.messages.Load()-before, int64(200), "two nodes ask 12 times, in 4 messages")

		c.isolate(3, false)
		time.Sleep(6 * time.Minute)
		require.Empty(t, c.host(3).List())
		c.requireDormant()
	})
}
