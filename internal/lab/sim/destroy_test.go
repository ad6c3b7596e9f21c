package sim_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

// Stalled disks stand in for full ones. The home is cut off between its look at the others and their deletion.
func TestADestroyWithoutItsRecordDeletesNothingLater(t *testing.T) {
	var destroyed, marked, later error
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home, other := l.Node(1).Process(), l.Node(2).Process()
		stall := func(by time.Duration) {
			l.Node(2).SlowSyncs(by)
			l.Node(3).SlowSyncs(by)
		}
		destroying := true
		peer.Handle(managerOf(l.Node(3).Process()).Peers, "stack.known-revision", func(_ context.Context, from peer.ID, _ app.ID) (uint64, error) {
			if l.Node(3).Sleep(100 * time.Millisecond); from == 1 && destroying {
				l.CutOff(1)
			}
			return 0, nil
		})
		stall(time.Minute)
		destroyed, destroying = verb.Destroy(home.Ctx, managerOf(home), stackID, nil), false
		stall(0)
		l.Sleep(5 * time.Minute)
		_, marked = verb.Mark(other.Ctx, managerOf(other), stackID, app.Marked, "afterwards")
		l.Heal()
		l.Sleep(time.Hour)
		_, later = managerOf(other).Confirmed(other.Ctx, stackID)
	})
	require.Error(t, destroyed)
	assert.False(t, marked == nil && later != nil, "the app confirmed a mark, and was then deleted")
}

func TestASiteIsNotServedOnceItsDestructionIsRecorded(t *testing.T) {
	var sealing, serving error
	var status stack.Status
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		_, deploying := verb.Deploy(home.Ctx, managerOf(home), stackID, func(r app.Release) (app.Release, error) {
			r.Static = app.StaticPages
			return r, nil
		}, verb.DeployOptions{})
		v, err := managerOf(home).Visit(home.Ctx, stackID, stack.ToDestroy)
		if sealing = errors.Join(deploying, err); sealing == nil {
			sealing = v.SealForGood(home.Ctx)
			v.Leave()
		}
		_, _, serving = managerOf(home).Site(home.Ctx, stack.Ask{ID: stackID})
		status, _ = managerOf(home).Summary(stackID)
	})
	require.NoError(t, sealing)
	require.ErrorIs(t, serving, stack.ErrDestroyed)
	require.Contains(t, status.Failure, "destruction is recorded")
}

func TestAStackThatIsDestroyedMeanwhileFailsNoPreparationForAReboot(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond} {
		for _, awake := range []bool{false, true} {
			var prepared, destroyed error
			asleepOnNode1(t, func(l *lifeCycleRun) {
				home := l.Node(1).Process()
				if awake {
					_, _ = managerOf(home).Locate(home.Ctx, stack.Ask{ID: stackID, Wake: app.Web})
				}
				go func() { destroyed = verb.Destroy(home.Ctx, managerOf(home), stackID, nil) }()
				l.Sleep(lead)
				_, prepared = verb.PrepareReboot(home.Ctx, managerOf(home), false)
				l.Sleep(2 * time.Minute)
			})
			assert.NoError(t, destroyed, "awake: %v, lead: %v", awake, lead)
			assert.NoError(t, prepared, "awake: %v, lead: %v", awake, lead)
		}
	}
}
