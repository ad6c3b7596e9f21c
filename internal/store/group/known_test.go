package group_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestASnapshotWithTheMemoryLosesNoWrite(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.rollBack(c.forgettable(1))
		g := c.open(1)
		defer g.Close()
		known.Bug(c.t, "resumed-snapshot-forks", func(t known.T) { require.Error(t, g.Lead(c.ctx())) })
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
		known.Bug(c.t, "cramped-learner-spins", func(t known.T) { require.Less(t, triesInAMinute(), 5) })

		learner.hookDisk(nil)
		time.Sleep(time.Minute)
		require.Zero(t, triesInAMinute(), "once it has room")
	})
}
