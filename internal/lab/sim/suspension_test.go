package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

var suspendedAlone = app.Standing{Suspension: app.SuspendedAlone}

func TestAReplicaThatMissedASuspensionDoesNotPassItBy(t *testing.T) {
	var suspending, marking, destroying, later error
	var missed bool
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.CutOff(2)
		home, stale := l.Node(1).Process(), l.Node(2).Process()
		suspending = verb.Suspend(home.Ctx, managerOf(home), stackID, false, func(app.Standing) (app.Standing, error) { return suspendedAlone, nil })
		l.Sleep(time.Minute)
		l.CutOff(1)
		hint, _ := managerOf(stale).Peek(stackID)
		missed = hint.Suspended == 0
		for _, node := range []peer.ID{2, 3} { // either may be the one to take it over
			p := l.Node(node).Process()
			if destroying = verb.Destroy(stack.UnlessSuspended(p.Ctx), managerOf(p), stackID, nil); !isElsewhere(destroying) {
				_, marking = verb.Mark(stack.UnlessSuspended(p.Ctx), managerOf(p), stackID, app.Marked, "late")
				break
			}
		}
		l.Heal()
		l.Sleep(time.Minute)
		_, later = managerOf(stale).Confirmed(stale.Ctx, stackID)
	})
	require.NoError(t, suspending)
	require.True(t, missed)
	require.ErrorIs(t, destroying, stack.ErrSuspended)
	require.ErrorIs(t, marking, stack.ErrSuspended)
	require.NoError(t, later)
}

func isElsewhere(err error) bool {
	_, is := errors.AsType[*stack.Elsewhere](err)
	return is
}

func TestASuspensionThatOvertakesADestroyStopsIt(t *testing.T) {
	var suspending, sealing error
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		heeding := stack.UnlessSuspended(home.Ctx)
		v, err := managerOf(home).Visit(heeding, stackID, stack.ToDestroy)
		if suspending = err; err == nil {
			suspending, sealing = v.SetSuspension(suspendedAlone), v.SealForGood(heeding)
			v.Leave()
		}
	})
	require.NoError(t, suspending)
	require.ErrorIs(t, sealing, stack.ErrSuspended)
}
