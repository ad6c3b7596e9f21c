package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/known"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

// A disk that hangs stands in for one that is full: either way the home is up, votes, and cannot claim.
func TestAStackWhoseHomesDiskHasFailedIsBootedAhead(t *testing.T) {
	bootsAfter := func(fault func(*lifeCycleRun)) (boots int) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home, ask := l.Node(1).Process(), stack.Ask{ID: stackID, Wake: app.Web}
			_, _ = managerOf(home).Locate(home.Ctx, ask) // so that a seal says that the app has run
			l.Sleep(time.Minute)
			l.whileAwakeOn(1, func() {
				_, _ = managerOf(home).Locate(home.Ctx, ask)
				fault(l)
				l.Sleep(10 * time.Second)
			})
			l.images.onStart = func(node peer.ID, name app.Part, _ host.Origin) {
				if name == app.Web && node != 1 {
					boots++
				}
			}
			l.bootAheadFor(8 * time.Minute)
		})
		return boots
	}
	require.Equal(t, 1, bootsAfter(func(l *lifeCycleRun) { sim.Kill(l.Node(1)) }))
	require.Equal(t, 1, bootsAfter(func(l *lifeCycleRun) { l.Node(1).SlowSyncs(10 * time.Minute) }))
}

func TestATakeoverAvoidsAStarvedReplica(t *testing.T) {
	takerBeside := func(starved ...peer.ID) (taker peer.ID) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.whileAwakeOn(1, func() { sim.Kill(l.Node(1)) })
			for _, node := range starved {
				l.starved[node].Store(true)
			}
			entry := l.Node(3).Process()
			answer, err := managerOf(entry).Locate(entry.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
			if taker = answer.Node; err != nil {
				l.Failf("locate: %v", err)
			}
		})
		return taker
	}
	require.EqualValues(t, 2, takerBeside(3))
	require.EqualValues(t, 3, takerBeside(2))
	require.EqualValues(t, 2, takerBeside(2, 3))
}

func TestADrainThatMeetsASleepAndAMoveHoldsRequestsBriefly(t *testing.T) {
	var longest time.Duration
	for _, moveAfter := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond, 2800 * time.Millisecond} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			l.images.drafts = true
			home := l.Node(1).Process()
			m := managerOf(home)
			go func() { _ = m.Sleep(home.Ctx, stackID) }()
			go func() { _ = m.HandOver(home.Ctx, stackID, 3, 1) }()
			time.AfterFunc(moveAfter+time.Millisecond, func() { _ = m.MoveTo(home.Ctx, stackID, 3) })
			waited, origins := l.keepAsking(10 * time.Second)
			if longest = max(longest, waited); strings.Contains(origins, "cold") {
				l.Failf("the wakes were %q", origins)
			}
		})
	}
	known.Race(t, "drain-holds-a-stack", func(t known.T) { assert.Less(t, longest, time.Second) })
}

func TestATurnOfARollOfRebootsHoldsABusyStackOnce(t *testing.T) {
	holdsIn := func(prepares bool) (holds int) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			home := l.Node(1).Process()
			go func() {
				if prepares {
					_, _ = verb.PrepareReboot(home.Ctx, managerOf(home), false)
				}
				time.Sleep(5 * time.Second)
				managerOf(home).Vacate(home.Ctx)
			}()
			_, origins := l.keepAsking(20 * time.Second)
			holds = strings.Count(origins, "image") + strings.Count(origins, "cold")
		})
		return holds
	}
	require.Equal(t, 1, holdsIn(false))
	holds := holdsIn(true)
	known.Bug(t, "roll-holds-busy-apps", func(t known.T) { assert.Equal(t, 1, holds) })
}
