package sim_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
)

// wakeInTime is wake, within what a takeover's 10 s leave beside a slow boot.
func (l *lifeCycleRun) wakeInTime(via, home peer.ID, origin string) {
	began := time.Now()
	if l.wake(via, home, origin); time.Since(began) > 6*time.Second {
		l.Failf("it took %v", time.Since(began))
	}
}

func TestReplicasThatHaveJustStartedWaitForTheOnlyHolder(t *testing.T) {
	for _, via := range []peer.ID{2, 3} {
		for _, late := range []time.Duration{time.Second, 4 * time.Second, time.Minute} {
			t.Run(fmt.Sprintf("%v late via %d", late, via), func(t *testing.T) {
				asleepOnNode1(t, func(l *lifeCycleRun) {
					l.restartAllButTheOnlyHolder()
					defer time.AfterFunc(late, l.Node(1).Start).Stop()
					if late < time.Minute {
						l.wakeInTime(via, 1, "image")
					} else {
						l.wakeInTime(via, 0, "cold")
					}
				})
			})
		}
	}
}

func TestTheOnlyHolderIsAskedAgainIfItIsStuckAsItStarts(t *testing.T) {
	for _, via := range []peer.ID{2, 3} {
		for _, ready := range []time.Duration{4500 * time.Millisecond, time.Minute} {
			t.Run(fmt.Sprintf("ready after %v via %d", ready, via), func(t *testing.T) {
				asleepOnNode1(t, func(l *lifeCycleRun) {
					l.restartAllButTheOnlyHolder()
					l.images.stuck.Store(1)
					defer l.images.stuck.Store(0)
					defer time.AfterFunc(2*time.Second, l.Node(1).Start).Stop()
					defer time.AfterFunc(ready, func() { l.images.stuck.Store(0) }).Stop()
					if ready < time.Minute {
						l.wakeInTime(via, 1, "image")
					} else {
						l.wakeInTime(via, 0, "cold")
					}
				})
			})
		}
	}
}

func (l *lifeCycleRun) restartAllButTheOnlyHolder() {
	for node := range peer.ID(3) {
		sim.Kill(l.Node(node + 1))
	}
	for _, node := range []peer.ID{2, 3} {
		clear(l.images.held[node])
		l.Node(node).Start()
	}
}

// A pause of the home stands in for its wait for a processor. Its copy needs longer than the pause in any case.
func TestAHomeThatStallsInAHandOverCostsNoBoot(t *testing.T) {
	for _, via := range []peer.ID{2, 3} {
		for _, stall := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, 2800 * time.Millisecond, time.Minute} {
			t.Run(fmt.Sprintf("for %v via %d", stall, via), func(t *testing.T) {
				asleepOnNode1(t, func(l *lifeCycleRun) {
					standby, successor := l.standbyAndThird()
					clear(l.images.held[standby])
					l.images.full, l.images.slow = standby, successor
					home := l.Node(1).Process()
					go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, successor, 1) }()
					l.Sleep(time.Millisecond)
					if l.Node(1).Pause(stall); stall < time.Minute {
						l.wake(via, successor, "image")
					} else {
						l.wakeInTime(via, 0, "cold")
					}
				})
			})
		}
	}
}
