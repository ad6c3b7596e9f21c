package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/known"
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
	inCluster(t, 3, func(c *cluster) {
		c.nodes[3].kill()
		c.create(1, 2, 3)
		c.write(1, 0, 1)
		c.nodes[2].kill()
		c.nodes[3].start()
		time.Sleep(time.Minute)
		g := c.open(1)
		defer g.Close()
		_, _, err := g.LeadWith(c.ctx(), record(1))
		known.Bug(c.t, "absent-founder-cannot-vote", func(t known.T) { require.NoError(t, err) })
	})
}
