package group_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

func TestRecordsSurviveDormancyAndPowerLoss(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 200)
		c.requireDormant()
		c.write(2, 200, 10)
		for _, n := range c.nodes {
			n.losePower(1)
		}
		for _, n := range c.nodes {
			n.start()
		}
		c.write(3, 210, 1)
		c.requireDormant()
		for id := range c.nodes {
			c.requireRecords(id, 211)
		}
	})
}

func TestPinnedIdleGroupIsSilent(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		defer g.Close()
		time.Sleep(time.Minute)
		before := c.messages.Load()
		time.Sleep(time.Hour)
		require.Equal(t, before, c.messages.Load())
		require.NoError(t, g.Confirm(c.ctx()), "the followers have unloaded, and load again")
	})
}

// slowSyncs makes every sync on a node take a second.
func slowSyncs(n *node) {
	n.hookDisk(func(op, _ string) error {
		if strings.HasPrefix(op, "sync") {
			time.Sleep(time.Second)
		}
		return nil
	})
}

func elapsed(do func()) time.Duration {
	start := time.Now()
	do()
	return time.Since(start)
}

func TestConfirmWaitsForNoDisk(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		defer g.Close()
		for _, n := range c.nodes {
			slowSyncs(n)
		}
		g.Propose(record(0))
		synctest.Wait()
		require.Zero(t, elapsed(func() { require.NoError(t, g.Confirm(c.ctx())) }))
	})
}

func TestProposalsShareSyncsAndIgnoreASlowFollower(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		defer g.Close()
		slowSyncs(c.nodes[3])
		var syncs atomic.Int64
		c.nodes[1].hookDisk(func(op, _ string) error {
			if op == "sync" {
				syncs.Add(1)
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		require.LessOrEqual(t, elapsed(func() {
			var last *group.Proposal
			for i := range 30 {
				last = g.Propose(record(i))
			}
			_, verdict, err := last.Wait(c.ctx())
			require.NoError(t, err)
			require.Equal(t, 30, verdict)
		}), 2*time.Millisecond)
		require.LessOrEqual(t, syncs.Load(), int64(2))
	})
}

func TestDeposedLeaderConfirmsAndCommitsNothing(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		old := c.lead(1)
		defer old.Close()
		deposed := old.Deposed()
		c.isolate(1, true)
		lost := old.Propose([]byte("lost"))
		c.write(2, 0, 3)
		require.Error(t, old.Confirm(c.within(time.Second)))
		c.isolate(1, false)
		require.ErrorIs(t, old.Confirm(c.ctx()), group.ErrNotLeader)
		<-deposed
		_, _, err := lost.Wait(c.ctx())
		require.ErrorIs(t, err, group.ErrOutcomeUnknown)
		_, _, err = old.Propose([]byte("refused")).Wait(c.ctx())
		require.ErrorIs(t, err, group.ErrNotLeader)
		old.Close()
		c.requireDormant()
		c.requireRecords(1, 3)
	})
}

func TestLeadWithoutQuorumWithdrawsItsRecord(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.isolate(1, true)
		g := c.open(1)
		_, _, err := g.LeadWith(c.within(time.Second), []byte("withdrawn"))
		require.Error(t, err)
		require.NotErrorIs(t, err, group.ErrOutcomeUnknown)
		c.isolate(1, false)
		g.Close()
		c.write(1, 0, 1)
	})
}

func TestReplicaThatIsBehindCatchesUpToLead(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.isolate(3, true)
		c.write(1, 0, 5)
		c.nodes[1].kill()
		c.isolate(3, false)
		require.Less(t, elapsed(func() { c.write(3, 5, 1) }), 200*time.Millisecond)
	})
}

func TestReplicaThatIsFarBehindNamesTheOneAhead(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.isolate(3, true)
		c.write(1, 0, 500)
		c.nodes[1].kill()
		c.isolate(3, false)
		g := c.open(3)
		defer g.Close()
		var behind *group.Behind
		require.ErrorAs(t, g.Lead(c.ctx()), &behind)
		require.Equal(t, peer.ID(2), behind.Node)
		time.Sleep(time.Second)
		require.NoError(t, g.Lead(c.ctx()))
		require.Len(t, items(g), 500)
	})
}

func TestFindLeaderDisturbsNobody(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		follower := c.open(2)
		defer follower.Close()
		leader, err := follower.FindLeader(c.ctx())
		require.NoError(t, err)
		require.Zero(t, leader)
		g := c.lead(3)
		defer g.Close()
		leader, err = follower.FindLeader(c.ctx())
		require.NoError(t, err)
		require.Equal(t, peer.ID(3), leader)
		require.NoError(t, g.Confirm(c.ctx()))
	})
}

func TestBadInputIsRefused(t *testing.T) {
	t.Parallel()
	inCluster(t, 1, func(c *cluster) {
		h := c.host(1)
		for _, id := range []group.ID{"", "../x", ".hidden", "a@new", "a/b"} {
			require.ErrorContains(t, h.Create(c.ctx(), id, []peer.ID{1}), "group name")
		}
		for _, voters := range [][]peer.ID{nil, {0}, {1, 1}} {
			require.Error(t, h.Create(c.ctx(), testGroup, voters))
		}
		_, err := h.Open(testGroup)
		require.ErrorIs(t, err, group.ErrUnknown)
		c.create(1)
		g := c.lead(1)
		defer g.Close()
		for _, size := range []int{0, group.MaxRecordBytes + 1} {
			_, _, err := g.Propose(make([]byte, size)).Wait(c.ctx())
			require.ErrorContains(t, err, "outside")
		}
		require.ErrorContains(t, g.Replace(c.ctx(), 1, 0), "last voter")
		h.Receive(2, []byte("not a message"))
		require.Equal(t, []group.ID{testGroup}, h.List())
	})
}
