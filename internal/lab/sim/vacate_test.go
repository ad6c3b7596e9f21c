package sim_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
	"tidewell/internal/wait"
)

func TestAStackServesWhileItsHandOverWaitsForAStream(t *testing.T) {
	for _, streamFor := range []time.Duration{7 * time.Second, time.Minute} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home := l.Node(1).Process()
			stream, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
			if err != nil {
				l.Failf("admit: %v", err)
				return
			}
			defer stream.Done()
			time.AfterFunc(streamFor, stream.Done)
			time.AfterFunc(min(streamFor, 10*time.Second)-time.Millisecond, func() {
				if stream.Context().Err() != nil {
					l.Failf("the stream was cut off early")
				}
			})
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
			if longest, origins := l.keepAsking(12 * time.Second); longest > 500*time.Millisecond || origins != "image" || managerOf(home).Active(stackID) {
				l.Failf("a request waited %v, and the wakes were %q", longest, origins)
			}
		})
	}
}

func TestAHandOverBreaksNoRequestOffUnderSteadyLoad(t *testing.T) {
	for _, takes := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 3 * time.Second, 9 * time.Second} {
		for _, besideStream := range []bool{false, true} {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				l.wake(1, 1, "image")
				home := l.Node(1).Process()
				var requests sync.WaitGroup
				for i := range 400 {
					if i == 100 {
						go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
					}
					requests.Go(func() {
						pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
						if err != nil {
							return
						}
						defer pass.Done()
						if besideStream && i%50 == 0 {
							pass.Streams()
							<-pass.Context().Done()
						} else if !wait.For(pass.Context(), takes) {
							l.Failf("request %d of %v was broken off", i, takes)
						}
					})
					l.Sleep(100 * time.Millisecond)
				}
				requests.Wait()
			})
		}
	}
}

func TestAStreamThatOpensDuringAHandOverHoldsNobody(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		openStream := func() {
			pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
			if err != nil {
				l.Failf("admit: %v", err)
				return
			}
			pass.Streams()
			context.AfterFunc(pass.Context(), pass.Done)
		}
		openStream()
		time.AfterFunc(9*time.Second, openStream)
		go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
		if longest, _ := l.keepAsking(12 * time.Second); longest > 500*time.Millisecond || managerOf(home).Active(stackID) {
			l.Failf("a request waited %v", longest)
		}
	})
}

func TestLongPollsThatArriveDuringAHandOverHoldOnlyTheirLike(t *testing.T) {
	for _, pollFor := range []time.Duration{3 * time.Second, 9 * time.Second, time.Minute} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			home := l.Node(1).Process()
			var polls sync.WaitGroup
			for i := range 20 {
				polls.Go(func() {
					l.Sleep(time.Duration(i) * 700 * time.Millisecond)
					ask := stack.Ask{ID: stackID, Wake: app.Cache, Route: fmt.Sprintf("GET /rooms/%d/poll", i)}
					if pass, err := managerOf(home).Admit(home.Ctx, ask); err == nil {
						defer pass.Done()
						began := time.Now()
						if !wait.For(pass.Context(), pollFor) && time.Since(began) < 10*time.Second {
							l.Failf("poll %d was broken off early", i)
						}
					}
				})
			}
			l.Sleep(100 * time.Millisecond)
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
			if longest, _ := l.keepAsking(25 * time.Second); longest > time.Second || managerOf(home).Active(stackID) {
				l.Failf("beside polls of %v a request waited %v", pollFor, longest)
			}
			polls.Wait()
		})
	}
}

// The quick requests end in one instant, on many threads.
func TestASlowRequestKeepsItsTimeBesideManyQuickOnes(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		l.whileAwakeOn(1, func() {
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
			var quick sync.WaitGroup
			for range 16 {
				quick.Go(func() {
					for began := time.Now(); time.Since(began) < 9*time.Second; {
						pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
						if err != nil {
							l.Failf("the stack left with a request inside: %v", err)
							return
						}
						time.Sleep(time.Until(time.Now().Add(20 * time.Millisecond).Truncate(20 * time.Millisecond)))
						pass.Done()
					}
				})
			}
			quick.Wait()
		})
	})
}

func TestAStackServesWhileItsHandOverWaitsForAnOldVersion(t *testing.T) {
	for _, handOverAfter := range []time.Duration{time.Second, 8 * time.Second} { // in the deploy, and after it
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.images.stopTime = 35 * time.Second
			home := l.Node(1).Process()
			go func() {
				if _, err := verb.Deploy(home.Ctx, managerOf(home), stackID, func(r app.Release) (app.Release, error) {
					l.Sleep(5 * time.Second)
					return r, nil
				}, verb.DeployOptions{}); err != nil {
					l.Failf("deploy: %v", err)
				}
			}()
			l.Sleep(handOverAfter)
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
			if longest, _ := l.keepAsking(45 * time.Second); longest > 500*time.Millisecond || managerOf(home).Active(stackID) {
				l.Failf("a request waited %v", longest)
			}
		})
	}
}

func TestAnOldVersionAndSlowRequestsLeaveAStopTimeToSave(t *testing.T) {
	for _, c := range []struct{ deployAfterStop, oldVersion, save time.Duration }{{0, 45, 10}, {15, 45, 8}, {28, 38, 8}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.images.stopTime, l.images.saveTime = c.oldVersion*time.Second, c.save*time.Second
			home, deployed := l.Node(1).Process(), make(chan struct{})
			go func() {
				defer close(deployed)
				if _, err := verb.Deploy(home.Ctx, managerOf(home), stackID, func(r app.Release) (app.Release, error) {
					l.Sleep(c.deployAfterStop * time.Second)
					return r, nil
				}, verb.DeployOptions{}); err != nil {
					l.Failf("deploy: %v", err)
				}
			}()
			if l.Sleep(100 * time.Millisecond); c.deployAfterStop == 0 {
				<-deployed
			}
			for i := range 75 {
				time.AfterFunc(time.Duration(i)*time.Second, func() {
					if pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache, Route: "GET /" + strings.Repeat("a", i)}); err == nil {
						context.AfterFunc(pass.Context(), pass.Done)
					}
				})
			}
			l.stopHome(80 * time.Second)
			l.wake(2, 0, "image")
		})
	}
}

func TestAStackKeepsItsDoorOpenWhileTheNextHomesWakesQueue(t *testing.T) {
	leavesAfter := func(queuesFor time.Duration) (took time.Duration) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			for _, node := range []peer.ID{2, 3} {
				p := l.Node(node).Process()
				ctx, cancel := context.WithCancel(p.Ctx)
				defer cancel()
				time.AfterFunc(queuesFor, cancel)
				for i := range 20 * max(2, runtime.NumCPU()) {
					go func() {
						if release, err := managerOf(p).Pace.Admit(ctx, pace.WorkingSet, fmt.Sprint(i)); err == nil {
							<-ctx.Done()
							release()
						}
					}()
				}
			}
			l.Sleep(time.Millisecond)
			home, began := l.Node(1).Process(), time.Now()
			go managerOf(home).Vacate(home.Ctx)
			for managerOf(home).Active(stackID) {
				l.Sleep(time.Millisecond)
			}
			took = time.Since(began)
		})
		return took
	}
	require.Less(t, leavesAfter(0), 100*time.Millisecond)
	require.InDelta(t, 1, leavesAfter(time.Second).Seconds(), 0.2)
	require.InDelta(t, 2, leavesAfter(time.Minute).Seconds(), 0.2, "a node that stays busy does not hold it for long")
}

func TestANodeThatHasGivenWayTakesTheStackAgainOnceItHasHadAnotherHome(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.wake(1, 1, "image")
		for node := peer.ID(1); node < 3; node++ {
			p := l.Node(node).Process()
			if err := managerOf(p).HandOverFromShortDisk(p.Ctx, stackID, node+1, nil); err != nil {
				l.Failf("hand over: %v", err)
			}
			if l.Sleep(time.Second); managerOf(p).TakesCopies(stackID) {
				l.Failf("it may come back to node %d at once", node)
			}
			l.wake(node+1, node+1, "image")
		}
		l.Sleep(time.Second)
		sim.Kill(l.Node(3))
		if began := time.Now(); l.askUntilServed(1) == "nothing" || time.Since(began) > 10*time.Second {
			l.Failf("the takeover took %v", time.Since(began))
		}
	})
}
