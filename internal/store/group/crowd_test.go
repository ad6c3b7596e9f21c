package group_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
)

func (c *cluster) leadMany(groups int) (logs []*group.Handle) {
	for i := range groups {
		id := group.ID(fmt.Sprint("app-writer.", i))
		require.NoError(c.t, c.host(1).Create(c.ctx(), id, []peer.ID{1}))
		g, err := c.host(1).Open(id)
		require.NoError(c.t, err)
		require.NoError(c.t, g.Lead(c.ctx()))
		logs = append(logs, g)
	}
	return logs
}

// mostHeldBy has so many groups of one node each take so many records, in turns, and returns the most that their logs have held.
func mostHeldBy(t *testing.T, groups, records, recordBytes int) (most int64) {
	inCluster(t, 1, func(c *cluster) {
		c.nodes[1].kill()
		c.tuning = core.DefaultTuning
		c.nodes[1].start()
		logs := c.leadMany(groups)
		for range records {
			for _, g := range logs {
				_, _, err := g.Propose(make([]byte, recordBytes)).Wait(c.ctx())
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
	require.Less(t, mostHeldBy(t, 10, 12, 1<<20), int64(100<<20)) // each takes less than one checkpoint's worth
}

func TestTheLogsMemoryDoesNotGrowWithTheNumberOfWriters(t *testing.T) {
	require.Less(t, mostHeldBy(t, 36, 3, 1<<20), int64(100<<20))
	most := mostHeldBy(t, 200, 1, 700<<10)
	known.Bug(t, "writers-have-no-hard-bound", func(t known.T) { require.Less(t, most, int64(100<<20)) })
}

func TestFewLogsWriteInBulkAtOnceAndHoldNoCommitUp(t *testing.T) {
	inCluster(t, 1, func(c *cluster) {
		logs := c.leadMany(11)
		var writing atomic.Int32
		resume := make(chan struct{})
		c.nodes[1].hookDisk(func(op, path string) error {
			if op == "sync" && !strings.Contains(path, "writer.10") {
				writing.Add(1)
				<-resume
			}
			return nil
		})
		defer close(resume)
		for _, g := range logs[:10] {
			defer g.Close()
			g.Propose(make([]byte, 200<<10))
		}
		defer logs[10].Close()
		synctest.Wait()
		require.EqualValues(c.t, 3, writing.Load())
		_, _, err := logs[10].Propose(record(1)).Wait(c.within(time.Millisecond))
		require.NoError(c.t, err)
		_, _, err = logs[10].Propose(make([]byte, 200<<10)).Wait(c.within(3 * time.Second))
		require.NoError(c.t, err, "writes that hang keep their turns only so long")
	})
}
