//go:build long

package group_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/open/cramped-learner-spins.md.
func TestALearnerWithoutRoomIsStillTriedEverySecond(t *testing.T) {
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
		require.Greater(t, triesInAMinute(), 20, "the bug has gone: make this a test of the fix, and close its entry")

		learner.hookDisk(nil)
		time.Sleep(time.Minute)
		require.Zero(t, triesInAMinute(), "once it has room")
	})
}
