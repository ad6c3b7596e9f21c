package sim_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/home"
)

func (l *lifeCycleRun) expectWhy(node peer.ID, want stack.Why) {
	if status, _ := managerOf(l.Node(node).Process()).Summary(stackID); status.LastWake == nil || status.LastWake.Why != want {
		l.Failf("wanted a wake that was %q on node %d, and got %+v", want, node, status.LastWake)
	}
}

func TestAWakeGoesToAStandbyWithClearlyLessSteal(t *testing.T) {
	for _, c := range []struct {
		homePercent, standbyPercent int64
		why                         stack.Why
	}{
		{15, 0, stack.AtHome}, {35, 5, stack.Offered}, {35, 25, stack.NoBetter}, {300, 180, stack.Offered}, {300, 280, stack.NoBetter},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				standby, third := l.standbyAndThird()
				l.stealPercent[1].Store(c.homePercent)
				l.stealPercent[standby].Store(c.standbyPercent)
				want := peer.ID(1)
				if c.why == stack.Offered {
					want = standby
				}
				l.wake(third, want, "image")
				l.expectWhy(want, c.why)
			})
		})
	}
}

func TestATakeoverBootsOnceOnTheSurvivorWithLessSteal(t *testing.T) {
	for _, calm := range []peer.ID{2, 3} {
		for _, asked := range [][]peer.ID{{2}, {3}, {2, 3, 2, 3}} {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				l.whileAwakeOn(1, func() {
					l.stealPercent[5-calm].Store(200)
					l.Node(1).Pause(time.Minute)
					l.images.onStart = func(node peer.ID, _ app.Part, _ host.Origin) {
						if node != calm {
							l.Failf("node %d has begun a boot", node)
						}
					}
					var asks sync.WaitGroup
					for _, via := range asked {
						asks.Go(func() { l.wakeInTime(via, calm, "cold") })
					}
					asks.Wait()
					l.images.onStart = nil
				})
			})
		}
	}
}

func TestASleeperDoesNotWaitForAHomeThatIsListedAsDown(t *testing.T) {
	for _, silent := range []bool{true, false} {
		for _, viaStandby := range []bool{true, false} {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				standby, via := l.standbyAndThird()
				if viaStandby {
					via = standby
				}
				if l.listedDown[1].Store(true); !silent {
					l.wake(via, 1, "image")
					return
				}
				l.Node(1).Pause(time.Minute)
				began := time.Now()
				l.wake(via, standby, "image")
				l.expectWhy(standby, stack.TakenOver)
				status, _ := managerOf(l.Node(standby).Process()).Summary(stackID)
				if waited := status.LastWake.Began.Sub(began); waited >= home.PatienceWithImage {
					l.Failf("the wake began after %v", waited)
				}
			})
		}
	}
}

func TestAnEntryHearsOfAnotherHomeDuringTheWake(t *testing.T) {
	for _, stealPercent := range []int64{0, 200} {
		asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
			var coming atomic.Uint64
			stack.OnComing(managerOf(l.Node(4).Process()).Peers, func(home peer.ID) { coming.Store(uint64(home)) })
			l.stealPercent[1].Store(stealPercent)
			asked := l.Node(1).Process()
			answer, err := managerOf(asked).Locate(asked.Ctx, stack.Ask{ID: stackID, Wake: app.Cache, Entry: 4})
			want := answer.Node
			if l.Sleep(time.Second); stealPercent == 0 {
				want = 0 // it has asked the right node
			}
			if err != nil || peer.ID(coming.Load()) != want {
				l.Failf("it heard of node %d, and the answer was %+v, %v", coming.Load(), answer, err)
			}
		})
	}
}

// Offers and wrong listings only decide who tries, so all of the life cycle's promises hold under them.
func TestLifeCycleUnderChangingSteal(t *testing.T) {
	scenario{seeds: 3, run: func(t *testing.T, w *sim.World) int {
		l := newLifeCycleRun(t, w, 3)
		defer l.stop()
		l.client("host", func(p caller) {
			var percent int64
			if p.Chance(0.5) {
				percent = 300
			}
			l.stealPercent[p.ID].Store(percent)
			l.listedDown[p.ID].Store(p.Chance(0.3))
		})
		for i := range 2 {
			l.client(fmt.Sprint("database", i), func(p caller) { l.useDatabase(p) })
			l.client(fmt.Sprint("cache", i), l.useCache)
		}
		l.storm(true, l.useDatabase)
		l.expectDormancy()
		l.expectAsleep()
		return l.count()
	}}.check(t)
}
