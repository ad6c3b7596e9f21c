package sim_test

import (
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack/schedule"
	"tidewell/internal/stack/verb"
)

func TestAnAlarmOutlastsALongCut(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		l.images.wakeAt = time.Now().Add(time.Minute)
		l.wake(1, 1, "image")
		l.Sleep(5 * time.Second)
		before, _ := managerOf(home).Peek(stackID)
		l.images.wakeAt = time.Time{}
		l.CutOff(1)
		schedule.New(home.Ctx, managerOf(home), "localhost").SetAlarm(stackID, before.WakeUnix)
		l.Sleep(10 * time.Minute)
		l.Heal()
		l.Sleep(2 * time.Minute)
		if after, _ := managerOf(home).Peek(stackID); before.WakeUnix == 0 || after.WakeUnix != 0 {
			l.Failf("the stack was to wake at %d, and is now to wake at %d", before.WakeUnix, after.WakeUnix)
		}
	})
}

// A home whose replica is damaged or old has learned of no workers.
func TestWorkersAreRevivedThoughTheirHomeIsBackAndUnaware(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home, other := l.Node(1).Process(), l.Node(2).Process()
		release, err := verb.Deploy(home.Ctx, managerOf(home), stackID, func(r app.Release) (app.Release, error) {
			r.Workers, r.Idle = []app.Worker{{Name: "worker"}}, 25*time.Second
			return r, nil
		}, verb.DeployOptions{})
		l.Sleep(500 * time.Millisecond)
		sim.Kill(l.Node(1))
		l.Sleep(time.Second)
		l.Node(1).Start()
		l.Sleep(5 * time.Second)
		before, _ := managerOf(other).Peek(stackID)
		home = l.Node(1).Process()
		schedule.New(home.Ctx, managerOf(home), "localhost")
		scheduler := schedule.New(other.Ctx, managerOf(other), "localhost")
		scheduler.Set(stackID, release)
		go scheduler.Revive(other.Ctx, func(peer.ID) bool { return true })
		l.Sleep(2 * time.Minute)
		if after, _ := managerOf(other).Peek(stackID); err != nil || !before.MayHaveUnseenJobs() || after.Epoch == before.Epoch || after.Open {
			l.Failf("wanted a boot and a sleep after epoch %d (%v), and got epoch %d, %v", before.Epoch, before.MayHaveUnseenJobs(), after.Epoch, err)
		}
	})
}
