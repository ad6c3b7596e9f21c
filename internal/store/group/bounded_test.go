package group_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/group/wal"
)

func (c *cluster) boundAfterOneRecord() wal.Position {
	c.create(1, 2, 3)
	c.write(1, 0, 1)
	time.Sleep(time.Minute)
	bound, err := c.host(1).Furthest(c.ctx(), testGroup)
	require.NoError(c.t, err)
	return bound
}

func TestABoundedDestructionIsTakenBackIfTheOthersGoOn(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		inCluster(t, 3, func(c *cluster) {
			bound := c.boundAfterOneRecord()
			c.nodes[1].hookDisk(func(op, path string) error {
				if full && op == "write" && strings.Contains(path, "@destroyed") {
					return syscall.ENOSPC
				}
				return nil
			})
			c.isolate(1, true)
			require.Error(c.t, c.host(1).DestroyUpTo(c.ctx(), testGroup, bound))
			require.False(c.t, c.host(1).Holds(testGroup))
			c.write(2, 1, 1)
			c.nodes[1].kill()
			c.nodes[1].start()
			c.isolate(1, false)
			c.requireDormant()
			for id := range c.nodes {
				c.requireRecords(id, 2)
			}
		})
	}
}

func TestABoundedDestructionIsFinishedIfNothingCommits(t *testing.T) {
	t.Parallel()
	for name, destroy := range map[string]func(*cluster, wal.Position){
		"its sender was cut off": func(c *cluster, bound wal.Position) {
			c.isolate(1, true)
			require.Error(c.t, c.host(1).DestroyUpTo(c.ctx(), testGroup, bound))
			c.isolate(1, false)
		},
		"one replica has passed the bound": func(c *cluster, _ wal.Position) {
			g := c.lead(3)
			c.isolate(3, true)
			g.Propose(record(1))
			g.Close()
			bound, err := c.host(1).Furthest(c.ctx(), testGroup)
			require.NoError(c.t, err)
			require.NoError(c.t, c.host(1).DestroyUpTo(c.ctx(), testGroup, bound))
			c.isolate(3, false)
		},
	} {
		inCluster(t, 3, func(c *cluster) {
			destroy(c, c.boundAfterOneRecord())
			c.requireDormant()
			for id := range c.nodes {
				require.False(c.t, c.host(id).Holds(testGroup), "%s: node %d", name, id)
			}
		})
	}
}
