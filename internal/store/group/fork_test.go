package group_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// rollBack writes two records, and lets nodes 1 and 2 go on without node 3. It ends with node 2 away,
// and node 1 on a disk and marks from before that.
func (c *cluster) rollBack(forgotten func()) {
	c.create(1, 2, 3)
	c.write(1, 0, 2)
	time.Sleep(time.Minute)
	c.nodes[3].kill()
	snapshot, marks := c.nodes[1].disk.Snapshot(), c.nodes[1].marks.Snapshot()
	forgotten()
	c.nodes[2].kill()
	c.nodes[1].kill()
	c.nodes[1].disk, c.nodes[1].marks = snapshot, marks
	c.nodes[1].start()
	c.nodes[3].start()
}

// forgettable has the leaders write a record each that write never does.
func (c *cluster) forgettable(leaders ...peer.ID) func() {
	return func() {
		for _, id := range leaders {
			g := c.lead(id)
			_, _, err := g.Propose([]byte("forgotten")).Wait(c.ctx())
			require.NoError(c.t, err)
			g.Close()
			time.Sleep(time.Minute)
		}
	}
}

// requireKept revives a node's only fork, and checks that it ends with a record.
func (c *cluster) requireKept(id peer.ID, count int, last []byte) {
	c.t.Helper()
	c.nodes[id].losePower(1)
	c.nodes[id].start()
	forks := c.host(id).Forks()
	require.Len(c.t, forks, 1)
	require.NoError(c.t, c.host(id).ReviveFork(forks[0], "revived", 0))
	g, err := c.host(id).Open("revived")
	require.NoError(c.t, err)
	defer g.Close()
	require.NoError(c.t, g.Lead(c.ctx()))
	require.Len(c.t, items(g), count)
	require.Equal(c.t, last, items(g)[count-1].Data)
	require.Empty(c.t, c.host(id).Forks())
}

func TestTheReplicaThatKnowsBetterIsKeptAndReplaced(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		leaders []peer.ID
		fresh   int
	}{
		"no election is forgotten":      {[]peer.ID{1}, 3},
		"both histories use one term":   {[]peer.ID{2}, 3},
		"both logs end at one position": {[]peer.ID{2}, 1},
		"the forgotten term is later":   {[]peer.ID{2, 1, 2, 1}, 1},
		"it would catch up by a diff":   {[]peer.ID{2}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 3, func(c *cluster) {
				c.rollBack(c.forgettable(tc.leaders...))
				c.write(1, 2, tc.fresh)
				time.Sleep(time.Minute)
				c.nodes[2].start()
				c.requireDormant()
				c.requireRecords(2, 2+tc.fresh)
				require.Empty(t, append(c.host(1).Forks(), c.host(3).Forks()...))
				c.nodes[1].kill()
				c.write(2, 2+tc.fresh, 1)
				c.requireKept(2, 2+len(tc.leaders), []byte("forgotten"))
			})
		})
	}
}

func TestARollbackHealsIfNothingWasWrittenSince(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.rollBack(func() { c.write(2, 2, 3) })
		time.Sleep(time.Minute)
		c.nodes[2].start()
		c.requireDormant()
		for id := range c.nodes {
			c.requireRecords(id, 5)
			require.Empty(t, c.host(id).Forks())
		}
	})
}

func TestAForkOfElectionsAloneKeepsNothing(t *testing.T) {
	t.Parallel()
	for _, tie := range []bool{false, true} {
		inCluster(t, 3, func(c *cluster) {
			c.rollBack(func() {
				c.lead(2).Close()
				time.Sleep(time.Minute)
			})
			c.write(1, 2, 3)
			time.Sleep(time.Minute)
			if tie {
				c.nodes[1].kill()
			}
			c.nodes[2].start()
			time.Sleep(time.Minute)
			c.write(2, 5, 1)
			require.Empty(t, append(c.host(2).Forks(), c.host(3).Forks()...))
		})
	}
}

func TestAReplacedReplicaIsComparedBeforeItGoes(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.rollBack(c.forgettable(1))
		g := c.lead(1)
		require.NoError(t, g.Replace(c.ctx(), 2, 4))
		g.Close()
		c.nodes[2].start()
		c.requireDormant()
		require.False(t, c.host(2).Holds(testGroup))
		require.NoError(t, c.host(1).Destroy(c.ctx(), testGroup))
		time.Sleep(100 * 24 * time.Hour)
		c.requireKept(2, 3, []byte("forgotten"))
	})
}

func TestATieWaitsForAChoice(t *testing.T) {
	t.Parallel()
	nobody := func(peer.ID) bool { return false }
	gone := func(id peer.ID) bool { return id == 1 }
	inCluster(t, 3, func(c *cluster) {
		c.rollBack(c.forgettable(1))
		c.write(1, 2, 3)
		time.Sleep(time.Minute)
		require.ErrorIs(t, c.host(3).Concede(testGroup), group.ErrNotStranded)
		c.nodes[1].kill()
		c.nodes[2].start()
		time.Sleep(time.Hour)
		for _, id := range []peer.ID{2, 3} {
			g := c.open(id)
			require.ErrorIs(t, g.Lead(c.ctx()), group.ErrForked)
			g.Close()
			require.Equal(t, group.Tied, c.host(id).Forks()[0].Kind)
		}
		standing, err := c.host(2).Consult(c.ctx(), testGroup, gone)
		require.NoError(t, err)
		require.Equal(t, []peer.ID{3}, standing.Rivals)
		require.False(t, standing.Stranded(nobody), "node 1 may return, and decide")

		done, err := c.host(3).Choose(testGroup)
		require.NoError(t, err)
		require.ErrorContains(t, c.host(3).Concede(testGroup), "another order")
		done()
		require.NoError(t, c.host(3).Concede(testGroup))
		require.NoError(t, c.host(2).Salvage(testGroup, gone, 3, 3))
		c.write(2, 3, 1)
		c.requireDormant()
		require.Empty(t, c.host(2).Forks())
		c.requireKept(3, 5, record(4))
	})
}

func TestAnOverwrittenTailIsKept(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.rollBack(func() { // node 2 stops before it has stored that the record is committed
			g := c.open(1)
			_, _, err := g.LeadWith(c.ctx(), []byte("forgotten"))
			require.NoError(t, err)
			g.Close()
		})
		c.write(1, 2, 1)
		c.nodes[2].start()
		c.requireDormant()
		c.requireRecords(2, 3)
		forks := c.host(2).Forks()
		require.Len(t, forks, 1)
		require.Equal(t, group.Tail, forks[0].Kind)
		require.NoError(t, c.host(2).DropFork(forks[0]))
		require.ErrorIs(t, c.host(2).DropFork(forks[0]), group.ErrNoFork)
	})
}

func TestASingleForgottenCommitOfAGroupInUseIsAFork(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.rollBack(func() {
			_, _, err := c.open(1).LeadWith(c.ctx(), []byte("forgotten"))
			require.NoError(t, err)
			time.Sleep(time.Second)
		})
		c.write(1, 2, 1)
		c.nodes[2].start()
		c.requireDormant()
		c.requireKept(2, 3, []byte("forgotten"))
	})
}

func TestNoFailedCallOrPowerCutLosesAFork(t *testing.T) {
	t.Parallel()
	for failing, reached := int64(1), true; reached; failing++ {
		inCluster(t, 3, func(c *cluster) {
			c.rollBack(c.forgettable(2))
			c.write(1, 2, 3)
			n := c.nodes[2]
			n.start()
			var calls atomic.Int64
			n.hookDisk(func(string, string) error {
				if calls.Add(1) >= failing {
					return syscall.EMFILE
				}
				return nil
			})
			time.Sleep(time.Minute)
			reached = calls.Load() >= failing
			n.losePower(uint64(failing))
			n.hookDisk(nil)
			n.start()
			c.write(1, 5, 1)
			c.requireDormant()
			c.requireRecords(2, 6)
			c.requireKept(2, 3, []byte("forgotten"))
		})
	}
}

func TestNoPassingErrorCostsAReplica(t *testing.T) {
	t.Parallel()
	for _, passing := range []error{syscall.EMFILE, syscall.ENOMEM, syscall.ETIMEDOUT, syscall.EIO} {
		inCluster(t, 3, func(c *cluster) {
			c.create(1, 2, 3)
			c.write(1, 0, 2)
			c.requireDormant()
			for id, n := range c.nodes {
				n.hookDisk(func(string, string) error { return passing })
				for range 5 {
					_ = c.host(id).Verify(testGroup)
				}
			}
			time.Sleep(time.Minute)
			for _, n := range c.nodes {
				n.hookDisk(nil)
			}
			time.Sleep(time.Minute)
			c.write(2, 2, 1)
			c.requireDormant()
		})
	}
}

func TestAReplacedReplicaStaysWhileNoHeirIsWhole(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 2)
		c.requireDormant()
		c.nodes[2].kill()
		g := c.lead(1)
		require.NoError(t, g.Replace(c.ctx(), 2, 4))
		g.Close()
		time.Sleep(time.Minute)
		for _, id := range []peer.ID{1, 3, 4} {
			c.nodes[id].remove("machine/list")
			c.host(id).Damaged(testGroup)
		}
		c.nodes[2].start()
		time.Sleep(time.Hour)
		c.requireRecords(2, 2)
	})
}

func TestAShortageDoesNotLetAWholeReplicaBeForsaken(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 2)
		c.requireDormant()
		c.isolate(2, true)
		c.nodes[2].hookDisk(func(_, path string) error {
			if strings.HasSuffix(path, "machine/list") {
				return syscall.EMFILE
			}
			return nil
		})
		c.host(2).Damaged(testGroup)
		time.Sleep(time.Minute)
		require.ErrorIs(t, c.host(2).Forsake(testGroup), syscall.EMFILE)
		c.nodes[2].hookDisk(nil)
		time.Sleep(time.Hour)
		c.requireRecords(2, 2)
	})
}

func TestOfTwoReplicasThatOnlyReadOneGivesWay(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		read := func(id peer.ID) {
			c.lead(id).Close()
			time.Sleep(time.Minute)
		}
		c.rollBack(func() { read(2) })
		read(3)
		c.nodes[1].kill()
		before, err := c.host(3).Standing(testGroup)
		require.NoError(t, err)
		c.nodes[2].start()
		c.nodes[2].hookDisk(func(op, _ string) error { // so that both see the other's history
			if op == "create" {
				return syscall.ENOSPC
			}
			return nil
		})
		time.Sleep(time.Minute)
		after, err := c.host(3).Standing(testGroup)
		require.NoError(t, err)
		require.Equal(t, before.Last, after.Last)
		c.nodes[2].hookDisk(nil)
		time.Sleep(time.Minute)
		c.write(2, 2, 1)
	})
}

func TestAForkedReplicaNeverMakesWayForACopy(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.rollBack(c.forgettable(1))
		g := c.lead(1)
		_, _, err := g.Propose(make([]byte, 2<<20)).Wait(c.ctx())
		require.NoError(t, err)
		g.Close()
		fsys := c.nodes[2].disk.Mount(nil)
		require.NoError(t, fsys.MkdirAll(bulkDir))
		c.nodes[2].start()
		time.Sleep(2 * time.Minute)
		require.Zero(t, freeBytes(fsys))
		require.Greater(t, c.host(2).Cramps(testGroup), 2)
	})
}

func TestAForkOfRepairsAloneKeepsNothing(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.rollBack(func() {
			g := c.lead(2)
			require.NoError(t, g.Replace(c.ctx(), 3, 4))
			g.Close()
			time.Sleep(time.Minute)
			c.nodes[4].kill()
		})
		c.write(1, 2, 3)
		c.nodes[2].start()
		c.nodes[4].start()
		c.requireDormant()
		c.requireRecords(2, 5)
		require.Empty(t, append(c.host(2).Forks(), c.host(4).Forks()...))
	})
}
