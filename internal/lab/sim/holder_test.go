package sim_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
)

// The home seals the stack, copies the images and is gone before one of the others has heard of that seal.
func TestAReplicaThatMissedTheSealCostsNoBoot(t *testing.T) {
	for _, standby := range []peer.ID{2, 3} {
		for _, stale := range []peer.ID{2, 3} {
			for _, via := range []peer.ID{2, 3} {
				t.Run(fmt.Sprintf("standby %d stale %d via %d", standby, stale, via), func(t *testing.T) {
					asleepOnNode1(t, func(l *lifeCycleRun) {
						l.whileAwakeOn(1, func() { l.CutLink(1, stale) })
						if home := l.Node(1).Process(); managerOf(home).Sleep(home.Ctx, stackID) != nil {
							l.Failf("the stack did not sleep")
						}
						l.onlyStandbyIs(standby)
						sim.Kill(l.Node(1))
						l.wake(via, standby, "image")
					})
				})
			}
		}
	}
}

// The standby is half-way through handing its replica to node 4, as when load is evened out after a drain.
func TestALeavingStandbyHoldsRequestsForItsSuccessorOnceTheHomeIsGone(t *testing.T) {
	for _, homeIsReplaced := range []bool{false, true} {
		for via := peer.ID(2); via <= 4; via++ {
			for _, standby := range []peer.ID{2, 3, 4} {
				for _, successor := range []peer.ID{2, 3, 4} {
					if successor == standby {
						continue
					}
					t.Run(fmt.Sprintf("%d to %d via %d replaced %t", standby, successor, via, homeIsReplaced), func(t *testing.T) {
						asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
							if l.replaceVia(2, 0, 4); homeIsReplaced {
								l.replaceVia(2, 1, 0)
							}
							l.Sleep(5 * time.Second)
							l.onlyStandbyIs(standby)
							l.images.slow = successor
							leaver := l.Node(standby).Process()
							go func() { _ = managerOf(leaver).HandOver(leaver.Ctx, stackID, successor, 1) }()
							sim.Kill(l.Node(1))
							l.Sleep(time.Millisecond)
							l.wake(via, successor, "image")
						})
					})
				}
			}
		}
	}
}

func (l *lifeCycleRun) onlyStandbyIs(standby peer.ID) {
	l.images.mu.Lock()
	defer l.images.mu.Unlock()
	for node := peer.ID(2); node <= 4; node++ {
		clear(l.images.held[node])
	}
	maps.Copy(l.images.held[standby], l.images.held[1])
}

// The home's last word is lost, so the search does not learn from it that the images have come.
func TestAReplicaThatGetsTheImagesDuringItsSearchWakesThem(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.wake(1, 1, "image")
		l.images.saveTime = time.Second
		l.images.refuses = func(to peer.ID) bool {
			if to == 3 {
				l.CutOff(1)
			}
			return to != 3
		}
		home := l.Node(1).Process()
		go managerOf(home).Close(home.Ctx)
		l.Sleep(100 * time.Millisecond)
		l.wake(3, 3, "image")
	})
}
