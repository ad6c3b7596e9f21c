package sim_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

// stopHome stops node 1 in good order, and returns how long that took.
func (l *lifeCycleRun) stopHome(grace time.Duration) time.Duration {
	home, began := l.Node(1).Process(), time.Now()
	ctx, cancel := within(home, grace)
	defer cancel()
	managerOf(home).Close(ctx)
	sim.Kill(l.Node(1))
	return time.Since(began)
}

func TestAPlannedStopTriesAFailedSaveAgain(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.wake(1, 1, "image")
		l.images.badSaves.Store(5)
		l.stopHome(80 * time.Second)
		l.wake(2, 0, "image")
	})
}

func TestAPlannedStopGivesACommandItsTimeAndThenEndsIt(t *testing.T) {
	for grace, commandsTime := range map[time.Duration]time.Duration{80 * time.Second: 30 * time.Second, 20 * time.Second: 10 * time.Second} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			l.images.hasGuest.Store(true)
			if took := l.stopHome(grace); took < commandsTime || took > commandsTime+3*time.Second {
				l.Failf("the stop took %v", took)
			}
			l.wake(2, 0, "image")
		})
	}
}

// stopReplica stops a node in good order, and returns how long it stayed for others.
func (l *lifeCycleRun) stopReplica(id peer.ID) time.Duration {
	replica := l.Node(id).Process()
	managerOf(replica).Close(replica.Ctx)
	began := time.Now()
	managerOf(replica).AwaitStoppingHomes(replica.Ctx)
	sim.Kill(l.Node(id))
	return time.Since(began)
}

func TestNodesThatStopTogetherLetTheHomeSaveItsStack(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.wake(1, 1, "image")
		l.images.saveTime = 5 * time.Second
		var stops sync.WaitGroup
		for _, id := range []peer.ID{2, 3} {
			stops.Go(func() {
				if took := l.stopReplica(id); took < l.images.saveTime || took > 2*l.images.saveTime {
					l.Failf("node %d stayed for %v", id, took)
				}
			})
		}
		l.Sleep(200 * time.Millisecond)
		l.stopHome(80 * time.Second)
		stops.Wait()
		l.Heal()
		l.Sleep(time.Minute)
		l.wake(1, 1, "image")
	})
}

func TestNodesThatStopSecondsApartLetTheHomeSaveItsStack(t *testing.T) {
	for _, apart := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 4 * time.Second} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			pass := l.admitOnNode1()
			var stops sync.WaitGroup
			for _, id := range []peer.ID{2, 3} {
				stops.Go(func() { l.stopReplica(id) })
				l.Sleep(apart)
			}
			pass.Done()
			l.images.saveTime = 5 * time.Second
			stops.Go(func() { l.stopHome(80 * time.Second) })
			if l.Sleep(l.images.saveTime / 2); l.Node(3).Process() == nil {
				l.Failf("with stops %v apart, the quorum ended before the save", apart)
			}
			stops.Wait()
			l.Heal()
			l.Sleep(time.Minute)
			l.wake(1, 1, "image")
		})
	}
}

func TestANodeThatStopsAloneDoesNotWaitForAnAwakeStack(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.wake(1, 1, "image")
		l.Sleep(100 * time.Millisecond)
		if took := l.stopReplica(2); took > time.Second {
			l.Failf("it stayed for %v", took)
		}
	})
}

func TestAStoppingHomeLeavesNoImagesWithAReplicaThatIsLeaving(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		standby, third := l.standbyAndThird()
		leaver := l.Node(standby).Process()
		if err := managerOf(leaver).HandOver(leaver.Ctx, stackID, third, 1); err != nil {
			l.Failf("hand over: %v", err)
		}
		l.wake(1, 1, "image")
		l.stopHome(80 * time.Second)
		l.wake(third, third, "image")
	})
}

func TestAStackWakesBesideItsImagesAfterAHandOverHasFailed(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		standby, third := l.standbyAndThird()
		sim.Kill(l.Node(standby))
		l.images.full = third
		if home := l.Node(1).Process(); managerOf(home).HandOver(home.Ctx, stackID, third, 1) == nil {
			l.Failf("a full node took the images")
		}
		l.wake(third, 1, "image")
	})
}

func TestAMoveThatCanWaitGivesWayToAStackThatWakesDuringItsCopy(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		_, third := l.standbyAndThird()
		l.images.slow = third
		home, result := l.Node(1).Process(), make(chan error, 1)
		go func() {
			result <- managerOf(home).Cede(home.Ctx, stackID, stack.Succession{To: third, Members: 1, IfAsleep: true})
		}()
		l.Sleep(time.Second)
		l.wake(2, 1, "image")
		l.images.hasGuest.Store(true)
		if err := <-result; !errors.Is(err, stack.ErrInUse) || !l.images.hasGuest.Load() {
			l.Failf("the move did not spare the command: %v", err)
		}
		l.images.hasGuest.Store(false)
		l.images.slow = 0
		l.Sleep(time.Minute)
		if err := managerOf(home).Cede(home.Ctx, stackID, stack.Succession{To: third, Members: 1, IfAsleep: true}); err != nil {
			l.Failf("hand over: %v", err)
		}
		l.wake(2, 0, "image")
	})
}

func TestAHandOverIsReportedWhileItHoldsRequestsAndHasAQuorum(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		standby, third := l.standbyAndThird()
		home, entry := l.Node(1).Process(), l.Node(standby).Process()
		expect := func(when string, want bool) {
			if managerOf(entry).HandsOver(entry.Ctx, stackID, []peer.ID{1, 2, 3}) != want {
				l.Failf("%s the answer was %v", when, !want)
			}
		}
		if _, err := managerOf(home).Locate(home.Ctx, stack.Ask{ID: stackID, Wake: app.Web}); err != nil {
			l.Failf("wake: %v", err)
		}
		expect("before it", false)
		l.images.saveTime, l.images.slow = 5*time.Second, third
		go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, third, 1) }()
		l.Sleep(2 * time.Second)
		expect("in the save", true)
		l.Sleep(10 * time.Second)
		expect("in the copy", true)
		l.CutOff(1)
		if managerOf(home).HandsOver(home.Ctx, stackID, []peer.ID{1}) {
			l.Failf("a home without a quorum vouched for it")
		}
		l.CutOff(0)
		l.Sleep(3 * time.Minute)
		expect("after it", false)
	})
}

func TestAPlannedStopGivesABuildTheTimeOfACommand(t *testing.T) {
	for _, c := range []struct{ grace, build, stop time.Duration }{{80, 18, 18}, {80, 28, 28}, {80, 60, 30}, {24, 60, 12}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home, result := l.Node(1).Process(), make(chan error, 1)
			go func() {
				_, err := verb.Deploy(home.Ctx, managerOf(home), stackID, func(r app.Release) (app.Release, error) {
					l.Sleep(c.build * time.Second)
					return r, nil
				}, verb.DeployOptions{})
				result <- err
			}()
			l.Sleep(100 * time.Millisecond)
			took := l.stopHome(c.grace * time.Second)
			if err := <-result; (err == nil) != (c.stop == c.build) || (took-c.stop*time.Second).Abs() > 2*time.Second {
				l.Failf("the stop took %v beside a build of %d s, whose deploy said: %v", took, c.build, err)
			}
			l.wake(2, 0, "image")
		})
	}
}

// The visit outlasts its grace, and wants an instance once the seal of the earlier images is on its way.
func TestNothingStartsBesideTheSealOfAnEpochThatRanNothing(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		v, err := managerOf(home).Visit(home.Ctx, stackID, stack.ToDeploy)
		if err != nil {
			l.Failf("visit: %v", err)
			return
		}
		defer v.Leave()
		go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
		l.Sleep(guestGrace - 100*time.Millisecond)
		l.Node(2).Pause(time.Second)
		l.Node(3).Pause(time.Second)
		l.Sleep(500 * time.Millisecond)
		if !v.State().Open {
			l.Failf("the seal did not wait for the paused replicas")
		} else if _, _, err := v.Instance(home.Ctx); !errors.Is(err, stack.ErrUnavailable) {
			l.Failf("an instance began on images that the seal names: %v", err)
		}
		l.wake(2, 0, "image")
	})
}
