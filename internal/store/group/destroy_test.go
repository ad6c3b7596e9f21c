package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

func TestAForgottenDestructionKeepsWhatWasWrittenSince(t *testing.T) {
	t.Parallel()
	for name, leaders := range map[string][]peer.ID{"in the same reign": {1}, "after many elections": {2, 1, 2, 1, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 3, func(c *cluster) {
				c.rollBack(func() {
					c.forgettable(leaders...)()
					require.NoError(t, c.host(1).Destroy(c.ctx(), testGroup))
				})
				c.write(1, 2, 3)
				time.Sleep(time.Minute)
				c.nodes[3].kill()
				c.nodes[2].start()
				time.Sleep(time.Minute)
				c.nodes[2].kill() // so node 3 hears of it at second hand
				c.nodes[3].start()
				time.Sleep(time.Minute)
				c.requireKept(1, 5, record(4))
				c.requireKept(3, 5, record(4))
			})
		})
	}
}

func TestADestructionKeepsNothingOfAReplicaThatIsOnlyBehind(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(3, 0, 2)
		c.nodes[3].losePower(1)
		c.write(1, 2, 2)
		require.NoError(t, c.host(1).Destroy(c.ctx(), testGroup))
		c.nodes[3].start()
		c.requireDormant()
		for id := range c.nodes {
			require.False(t, c.host(id).Holds(testGroup))
			require.Empty(t, c.host(id).Forks())
		}
	})
}
