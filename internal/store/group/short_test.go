package group_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/group"
)

// leaveThirdBehind writes more than node 3 may take. That node goes on believing that the other two have room and are up.
func leaveThirdBehind(c *cluster) *group.Handle {
	c.create(1, 2, 3)
	c.nodes[3].shortBytes.Store(50 << 20)
	g := c.lead(1)
	for records := range 30 {
		_, _, err := g.Propose(bytes.Repeat([]byte("x"), 1<<20)).Wait(c.ctx())
		require.NoError(c.t, err)
		time.Sleep(100 * time.Millisecond)
		if records == 8 {
			require.Empty(c.t, c.host(1).Lagging(testGroup), "it keeps up with what it has room for")
		}
	}
	time.Sleep(20 * time.Second)
	require.Len(c.t, c.host(1).Lagging(testGroup), 1)
	return g
}

func TestAFollowerOnAShortDiskIsLeftBehindUntilItHasRoom(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		g := leaveThirdBehind(c)
		defer g.Close()
		c.nodes[3].shortBytes.Store(0)
		require.Eventually(t, func() bool { return len(c.host(1).Lagging(testGroup)) == 0 }, 10*time.Second, time.Second)
	})
}

func TestAFollowerThatWasLeftBehindTakesWhatItsQuorumWaitsFor(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		g := leaveThirdBehind(c)
		defer g.Close()
		c.isolate(2, true)
		_, _, err := g.Propose([]byte("needed")).Wait(c.within(5 * time.Second))
		require.NoError(t, err)
	})
}

func TestAHitchOfAnotherNodeDoesNotLetAShortDiskFill(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		g := leaveThirdBehind(c)
		defer g.Close()
		c.isolate(2, true)
		_, _, err := g.Propose([]byte("needed")).Wait(c.ctx())
		require.NoError(t, err)
		c.isolate(2, false)
		time.Sleep(3 * time.Second)
		for range 12 {
			_, _, err := g.Propose(bytes.Repeat([]byte("x"), 1<<20)).Wait(c.ctx())
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		require.Len(t, c.host(1).Lagging(testGroup), 1)
	})
}
