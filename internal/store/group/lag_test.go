package group_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

func TestAReplicaThatMissedMoreThanTheLogKeepsIsPatchedInPlace(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 3)
		c.requireDormant()
		c.isolate(3, true)
		c.write(1, 3, 200)
		time.Sleep(time.Minute)
		c.nodes[3].hookDisk(func(_, path string) error {
			if strings.Contains(path, "@copy") {
				t.Error("a whole copy was fetched")
			}
			return nil
		})
		c.nodes[1].kill()
		c.isolate(3, false)
		c.write(2, 203, 1)
		require.EqualValues(t, 1, c.nodes[3].dials.Load())
		time.Sleep(time.Minute)
		c.requireRecords(3, 204)
	})
}

func TestADiffIsPacedUnlessAQuorumWaitsForIt(t *testing.T) {
	t.Parallel()
	for _, leaderDies := range []bool{false, true} {
		inCluster(t, 3, func(c *cluster) {
			c.create(1, 2, 3)
			c.write(1, 0, 3)
			c.requireDormant()
			c.isolate(3, true)
			g := c.lead(1)
			for range 4 {
				_, _, err := g.Propose(make([]byte, 256<<10)).Wait(c.ctx())
				require.NoError(t, err)
			}
			g.Close()
			time.Sleep(time.Minute)
			for _, n := range c.nodes {
				n.throttled.Store(int64(time.Second))
			}
			if leaderDies {
				c.nodes[1].kill()
			}
			c.isolate(3, false)
			began := time.Now()
			g = c.open(2)
			defer g.Close()
			require.NoError(t, g.Lead(c.within(time.Hour)))
			for slices.Contains(c.host(2).Lagging(testGroup), 3) && time.Since(began) < time.Hour {
				time.Sleep(100 * time.Millisecond)
			}
			require.Equal(t, leaderDies, time.Since(began) < 3*time.Second)
		})
	}
}

// Wherever the power fails in a catch-up, the replica is left whole, and can vote for the only other one.
func TestPowerLossAtEachStepOfAPatch(t *testing.T) {
	t.Parallel()
	for fault, stop := range stopsBesideADeadNode {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			stopAtEachStepOfAPatch(t, stop)
		})
	}
}

func stopAtEachStepOfAPatch(t *testing.T, stop func(n, dead *node, seed uint64)) {
	for step, reached := 1, true; reached; step++ {
		inCluster(t, 3, func(c *cluster) {
			c.create(1, 2, 3)
			c.write(1, 0, 3)
			c.requireDormant()
			c.isolate(3, true)
			c.write(1, 3, 200)
			time.Sleep(time.Minute)
			n := c.nodes[3]
			var calls atomic.Int64
			n.hookDisk(func(string, string) error {
				if calls.Add(1) == int64(step) {
					n.offline.Store(true)
				}
				return nil
			})
			c.isolate(3, false)
			time.Sleep(time.Minute)
			reached = n.offline.Load()
			n.hookDisk(nil)
			n.kill()
			c.nodes[1].kill()
			stop(n, c.nodes[1], uint64(step))
			n.start()
			c.open(3).Close()
			c.write(2, 203, 1)
			time.Sleep(time.Minute)
			c.requireRecords(3, 204)
		})
	}
}

func TestALeaderKeepsPaceWithASlowVoterButNotWithAStoppedOne(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		defer g.Close()
		written := 0
		write := func(records int) time.Duration {
			began := time.Now()
			c.write(1, written, records)
			written += records
			return time.Since(began)
		}
		c.nodes[3].hookDisk(func(string, string) error {
			time.Sleep(5 * time.Millisecond)
			return nil
		})
		write(2000)
		require.Zero(t, c.nodes[3].dials.Load(), "the slow voter fell off the log")
		time.Sleep(time.Second)
		require.Empty(t, c.host(1).Lagging(testGroup))

		c.isolate(3, true)
		require.Less(t, write(2000), 4*time.Second)
		require.Equal(t, []peer.ID{3}, c.host(1).Lagging(testGroup))
		require.False(t, c.host(1).CatchingUp(testGroup))
		require.Zero(t, write(100))
	})
}
