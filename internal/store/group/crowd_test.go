package group_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
)

// mostHeldBy has so many groups of one node each take so many MiB, in turns, and returns the most that their logs have held.
func mostHeldBy(t *testing.T, groups, mib int) (most int64) {
	inCluster(t, 1, func(c *cluster) {
		c.nodes[1].kill()
		c.tuning = core.DefaultTuning
		c.nodes[1].start()
		var logs []*group.Handle
		for i := range groups {
			id := group.ID(fmt.Sprint("app-writer.", i))
			require.NoError(c.t, c.host(1).Create(c.ctx(), id, []peer.ID{1}))
			g, err := c.host(1).Open(id)
			require.NoError(c.t, err)
			require.NoError(c.t, g.Lead(c.ctx()))
			logs = append(logs, g)
		}
		for range mib {
			for _, g := range logs {
				_, _, err := g.Propose(make([]byte, 1<<20)).Wait(c.ctx())
				require.NoError(c.t, err)
				synctest.Wait()
				most = max(most, c.host(1).LogBytes())
			}
		}
		for _, g := range logs {
			g.Close()
		}
		time.Sleep(time.Minute)
		require.Zero(c.t, c.host(1).LogBytes())
	})
	return most
}

func TestManyBusyLogsShareTheNodesMemory(t *testing.T) {
	require.Less(t, mostHeldBy(t, 10, 12), int64(100<<20)) // each takes less than one checkpoint's worth
}

func TestTheLogsMemoryDoesNotGrowWithTheNumberOfWriters(t *testing.T) {
	most := mostHeldBy(t, 36, 3)
	known.Bug(t, "writers-have-no-hard-bound", func(t known.T) { require.Less(t, most, int64(100<<20)) })
}
