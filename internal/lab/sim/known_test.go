package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/known"
	"tidewell/internal/stack"
)

// A pause of the home stands in for its wait for a processor. Its copy needs longer than the pause in any case.
func TestAHomeThatStallsInAHandOverStillCostsABoot(t *testing.T) {
	woken := func(stall time.Duration) (origin string) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			standby, successor := l.standbyAndThird()
			clear(l.images.held[standby])
			l.images.full, l.images.slow = standby, successor
			home, entry := l.Node(1).Process(), l.Node(successor).Process()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, successor, 1) }()
			l.Sleep(time.Millisecond)
			l.Node(1).Pause(stall)
			answer, err := managerOf(entry).Locate(entry.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
			if err != nil {
				l.Failf("locate: %v", err)
			}
			origin = answer.Wake
		})
		return origin
	}
	require.Equal(t, "image", woken(500*time.Millisecond), "after half a second")
	origin := woken(4 * time.Second)
	known.Bug(t, "starved-hand-over-refuses", func(t known.T) { assert.Equal(t, "image", origin) })
}
