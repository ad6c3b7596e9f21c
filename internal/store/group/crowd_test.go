package group_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
)

func TestManyBusyLogsShareTheNodesMemory(t *testing.T) {
	inCluster(t, 1, func(c *cluster) {
		c.nodes[1].kill()
		c.tuning = core.DefaultTuning
		c.nodes[1].start()
		var logs []*group.Handle
		for i := range 10 {
			id := group.ID(fmt.Sprint("app-writer.", i))
			require.NoError(t, c.host(1).Create(c.ctx(), id, []peer.ID{1}))
			g, err := c.host(1).Open(id)
			require.NoError(t, err)
			require.NoError(t, g.Lead(c.ctx()))
			logs = append(logs, g)
		}
		for range 12 { // which is less than one checkpoint's worth
			for _, g := range logs {
				_, _, err := g.Propose(make([]byte, 1<<20)).Wait(c.ctx())
				require.NoError(t, err)
				synctest.Wait()
				require.Less(t, c.host(1).LogBytes(), int64(100<<20))
			}
		}
		for _, g := range logs {
			g.Close()
		}
		time.Sleep(time.Minute)
		require.Zero(t, c.host(1).LogBytes())
	})
}
