package group_test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/group/disk"
)

var bulkDir = replicaDir + "/machine/bulk"

// freeBytes is ample, unless the machine has a bulkDir.
func freeBytes(fsys disk.FS) int64 {
	if _, err := fsys.List(bulkDir); err == nil {
		return 0
	}
	return 1 << 40
}

func TestAReplicaWithNoRoomToCatchUpMakesWayOnlyWhileTheOthersAreWhole(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 1)
		c.isolate(3, true)
		g := c.lead(1)
		for range 2 {
			_, _, err := g.Propose(bytes.Repeat([]byte("x"), 1<<20)).Wait(c.ctx())
			require.NoError(t, err)
		}
		g.Close()
		time.Sleep(time.Minute)
		fsys := c.nodes[3].disk.Mount(nil)
		require.NoError(t, fsys.MkdirAll(bulkDir))

		c.isolate(2, true)
		c.isolate(3, false)
		require.Eventually(t, func() bool { return c.nodes[3].dials.Load() > 4 }, 5*time.Minute, time.Second)
		require.Zero(t, freeBytes(fsys), "it gave its data up while only one other replica answered")

		c.isolate(2, false)
		c.requireDormant()
		require.Positive(t, freeBytes(fsys))
		require.Zero(t, c.host(3).Stats().Damaged)
	})
}

func TestANodeAtTheFloorTakesNoNewReplicaButCatchesUpOnOneThatItKept(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 1)
		c.requireDormant()
		c.nodes[3].kill()
		g := c.lead(1)
		c.nodes[4].atFloor.Store(true)
		require.Error(t, g.Replace(c.ctx(), 3, 4))
		c.nodes[4].atFloor.Store(false)
		require.NoError(t, g.Replace(c.within(time.Minute), 3, 4))
		require.NoError(t, g.Enrol(c.ctx(), 3))
		g.Close()
		c.write(1, 1, 200)
		time.Sleep(time.Minute)

		c.nodes[3].atFloor.Store(true)
		c.nodes[3].start()
		g = c.lead(1)
		require.NoError(t, g.Replace(c.within(time.Minute), 4, 3))
		g.Close()
		c.requireRecords(3, 201)
	})
}

func TestALearnerWithoutRoomIsTriedLessAndLess(t *testing.T) {
	inCluster(t, 4, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 3)
		learner := c.nodes[4]
		learner.hookDisk(func(op, path string) error {
			if op == "write" && strings.Contains(path, "@copy") {
				return syscall.ENOSPC
			}
			return nil
		})
		g := c.lead(1)
		defer g.Close()
		require.Error(t, g.Replace(c.ctx(), 3, 4))
		triesInAMinute := func() int {
			before := learner.dials.Load()
			time.Sleep(time.Minute)
			return int(learner.dials.Load() - before)
		}
		time.Sleep(10 * time.Minute)
		require.Less(t, triesInAMinute(), 5)

		learner.hookDisk(nil)
		time.Sleep(2 * time.Minute)
		require.True(t, c.host(4).Holds(testGroup))
		require.Zero(t, triesInAMinute(), "once it has room")
	})
}
