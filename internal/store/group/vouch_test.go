package group_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

func (c *cluster) requireAwaits(awaited peer.ID, waiting ...peer.ID) {
	c.t.Helper()
	for _, id := range waiting {
		g := c.open(id)
		require.ErrorIs(c.t, g.Lead(c.ctx()), context.DeadlineExceeded, "node %d", id)
		g.Close()
		nodes, _, err := c.host(id).Awaited(c.ctx(), testGroup)
		require.NoError(c.t, err)
		require.Equal(c.t, []peer.ID{awaited}, nodes)
	}
}

func TestAnOldDiskWaitsForTheReplicaThatKnowsBetter(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*node){"restarted": (*node).kill, "rebooted": func(n *node) { n.losePower(1) }} {
		for _, leaders := range [][2]peer.ID{{1, 1}, {1, 3}, {2, 1}, {2, 3}} {
			t.Run(name, func(t *testing.T) {
				inCluster(t, 3, func(c *cluster) {
					c.create(1, 2, 3)
					c.write(1, 0, 2)
					time.Sleep(time.Minute)
					c.nodes[3].kill()
					snapshot := c.nodes[1].disk.Snapshot()
					c.write(leaders[0], 2, 1)
					c.nodes[2].losePower(1) // before it has stored that the record is committed
					stop(c.nodes[1])
					c.nodes[1].disk = snapshot
					c.nodes[3].start()
					for range 2 {
						c.nodes[1].kill()
						c.nodes[1].start()
						c.requireAwaits(2, 1, 3)
					}

					c.nodes[2].start()
					c.write(leaders[1], 3, 1)
					c.requireDormant()
					for id := range c.nodes {
						c.requireRecords(id, 4)
						require.Empty(c.t, c.host(id).Forks())
					}
				})
			})
		}
	}
}

func TestARebootedNodeIsVouchedForUnasked(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 1)
		for _, n := range c.nodes {
			n.losePower(1)
		}
		c.nodes[1].start()
		c.nodes[2].start()
		time.Sleep(time.Hour)
		c.nodes[3].start()
		time.Sleep(3 * time.Second)
		c.nodes[3].kill()
		c.nodes[1].kill()
		c.nodes[1].start()
		c.write(1, 1, 1)
	})
}

func TestARebootedNodeWaitsForNoneThatIsGivenUp(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 1)
		c.nodes[2].kill()
		c.nodes[1].losePower(1)
		c.nodes[1].start()
		c.requireAwaits(2, 1, 3)
		c.nodes[2].gone.Store(true)
		c.write(3, 1, 1)
	})
}

func TestThreeOfFourOthersCanVouch(t *testing.T) {
	t.Parallel()
	inCluster(t, 5, func(c *cluster) {
		c.create(1, 2, 3, 4, 5)
		c.write(1, 0, 1)
		c.nodes[2].kill()
		c.nodes[3].kill()
		c.nodes[1].losePower(1)
		c.nodes[1].start()
		g := c.open(4)
		defer g.Close()
		require.Error(c.t, g.Lead(c.ctx()))
		c.nodes[3].start()
		c.write(1, 1, 1)
	})
}

func TestADiskThatIsKnownToBeOldGoesOnOnlyByASalvage(t *testing.T) {
	t.Parallel()
	for _, survivor := range []peer.ID{1, 3} {
		inCluster(t, 3, func(c *cluster) {
			c.create(1, 2, 3)
			c.write(1, 0, 2)
			time.Sleep(time.Minute)
			c.nodes[3].kill()
			snapshot := c.nodes[1].disk.Snapshot()
			c.write(1, 2, 1)
			c.nodes[2].kill()
			c.nodes[2].gone.Store(true)
			c.nodes[1].kill()
			c.nodes[1].disk = snapshot
			c.nodes[1].start()
			c.nodes[3].start()
			g := c.open(survivor)
			require.Error(c.t, g.Lead(c.ctx()))
			g.Close()
			_, forgot, _ := c.host(survivor).Awaited(c.ctx(), testGroup)
			require.True(c.t, forgot)

			gone := func(id peer.ID) bool { return id == 2 }
			standing, err := c.host(survivor).Consult(c.ctx(), testGroup, gone)
			require.NoError(c.t, err)
			require.NoError(c.t, c.host(survivor).Salvage(testGroup, gone, 4-survivor, standing.Unfit()...))
			c.write(survivor, 2, 1)
		})
	}
}

func TestVouchersAreGatheredAtOnce(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.nodes[1].losePower(1)
		c.nodes[1].start()
		c.host(1).GatherVouchers(c.ctx(), func(peer.ID) bool { return true })
		c.nodes[2].kill()
		c.write(3, 0, 1)
	})
}

func TestAVoucherIsHeardAroundACutLink(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.nodes[2].cutFrom.Store(1)
		c.nodes[1].losePower(1)
		c.nodes[1].start()
		c.write(1, 0, 1)
	})
}
