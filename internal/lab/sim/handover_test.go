package sim_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/group"
)

// The request waits at the home while that seals the stack, so the others last heard that it was awake.
func TestRequestThatMeetsAHandOverFindsTheImages(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.images.full = 2 // so the standby is not the one that would go first without images
			l.wake(1, 1, "image")
			home := l.Node(1).Process()
			l.images.saveTime = 200 * time.Millisecond
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
			l.Sleep(100 * time.Millisecond)
			l.wake(via+1, 0, "image")
		})
	}
}

// A deploy names no part to wake, and must still end up beside the images.
func TestDeployThatMeetsAHandOverFindsTheImages(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.images.full = 2
			l.wake(1, 1, "image")
			home := l.Node(1).Process()
			if err := managerOf(home).HandOver(home.Ctx, stackID, 3, 1); err != nil {
				l.Failf("hand over: %v", err)
			}
			if ended := l.deployVia(via + 1); ended != 3 {
				l.Failf("the deploy ended on node %d", ended)
			}
		})
	}
}

// deployVia follows a deploy from node to node, and returns the last.
func (l *lifeCycleRun) deployVia(node peer.ID) peer.ID {
	var err error = &stack.Elsewhere{Node: node}
	var moved *stack.Elsewhere
	for hops := 0; hops < 3 && errors.As(err, &moved); hops++ {
		p := l.Node(moved.Node).Process()
		_, err = verb.Deploy(p.Ctx, managerOf(p), stackID, func(r app.Release) (app.Release, error) { return r, nil }, verb.DeployOptions{NoStart: true})
	}
	if err != nil {
		l.Failf("deploy: %v", err)
	}
	return moved.Node
}

func TestASlowStandbyDoesNotHoldUpAHandOver(t *testing.T) {
	for _, slow := range []peer.ID{2, 3} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			l.Sleep(time.Millisecond)
			l.images.slow = slow
			home, began := l.Node(1).Process(), time.Now()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 5-slow, 1) }()
			l.Sleep(time.Millisecond)
			if l.wake(slow, 5-slow, "image"); time.Since(began) > 4*time.Second {
				l.Failf("the request waited %v", time.Since(began))
			}
		})
	}
}

func TestALeavingHomeWithoutAStandbyHoldsRequestsForItsSuccessor(t *testing.T) {
	for via := range 2 {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			standby, successor := l.standbyAndThird()
			sim.Kill(l.Node(standby))
			l.images.slow = successor
			home := l.Node(1).Process()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, successor, 1) }()
			l.Sleep(time.Millisecond)
			l.wake([]peer.ID{1, successor}[via], successor, "image")
		})
	}
}

func TestARequestThatAFailedHandOverHeldWakesTheStackAtHome(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			l.Sleep(time.Millisecond)
			l.images.refuses = func(peer.ID) bool {
				time.Sleep(100 * time.Millisecond)
				return true
			}
			home := l.Node(1).Process()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
			l.Sleep(20 * time.Millisecond) // the door has shut, and the copy has yet to fail
			l.wake(via+1, 1, "image")
		})
	}
}

func TestALeavingHomeWhoseDiskCrawlsStillHandsItsImagesOver(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		standby, successor := l.standbyAndThird()
		sim.Kill(l.Node(standby))
		l.images.slow = successor
		home := l.Node(1).Process()
		defer l.hangDisk(1)()
		go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, successor, 1) }()
		l.Sleep(time.Millisecond)
		began := time.Now()
		if l.wake(successor, successor, "image"); time.Since(began) > 61*time.Second {
			l.Failf("the request waited %v for a copy that takes a minute", time.Since(began))
		}
	})
}

func TestASlowSuccessorHoldsNoRequestThatTheStandbyCanServe(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
			l.images.slow = 4
			home, began := l.Node(1).Process(), time.Now()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 4, 1) }()
			l.Sleep(time.Millisecond)
			if l.wake(via+1, 0, "image"); time.Since(began) > time.Second {
				l.Failf("the request waited %v", time.Since(began))
			}
		})
	}
}

// standbyAndThird tells the other two replicas of a stack on node 1 apart.
func (l *lifeCycleRun) standbyAndThird() (standby, third peer.ID) {
	if len(l.images.held[2]) == 0 {
		return 3, 2
	}
	return 2, 3
}

// hangDisk makes a node's scheduler find its disk crawling.
func (l *lifeCycleRun) hangDisk(node peer.ID) (release func()) {
	p := l.Node(node).Process()
	release, _ = managerOf(p).Pace.IO(p.Ctx, pace.Background, "another", 4096)
	return release
}

// keepAsking sends one request after another through node 2 for so long, and returns the longest wait and the wakes that they met.
func (l *lifeCycleRun) keepAsking(duration time.Duration) (longest time.Duration, origins string) {
	p := l.Node(2).Process()
	for began := time.Now(); time.Since(began) < duration; l.Sleep(50 * time.Millisecond) {
		asked := time.Now()
		answer, err := managerOf(p).Locate(p.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
		if longest, origins = max(longest, time.Since(asked)), origins+answer.Wake; err != nil {
			l.Failf("locate: %v", err)
		}
	}
	return longest, origins
}

func TestAHandOverWaitsForItsSaveEvenIfItsDiskAloneCrawls(t *testing.T) {
	for _, c := range []struct {
		crawling []peer.ID
		origin   string
		within   time.Duration
	}{{nil, "image", 9 * time.Second}, {[]peer.ID{1}, "image", 9 * time.Second}, {[]peer.ID{1, 2, 3}, "image", 9 * time.Second}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			l.images.saveTime = 8 * time.Second
			for _, node := range c.crawling {
				defer l.hangDisk(node)()
			}
			home, began := l.Node(1).Process(), time.Now()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
			l.Sleep(time.Millisecond)
			if l.wake(2, 0, c.origin); time.Since(began) > c.within {
				l.Failf("%+v: the request waited %v", c, time.Since(began))
			}
		})
	}
}

func TestARequestWaitsForTheEndOfASleepUnlessThatDiskAloneCrawls(t *testing.T) {
	for _, crawls := range []bool{false, true} {
		for via := range peer.ID(3) {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				l.wake(1, 1, "image")
				l.images.pruneTime = 20 * time.Second
				home := l.Node(1).Process()
				go func() { _ = managerOf(home).Sleep(home.Ctx, stackID) }()
				if l.Sleep(time.Second); !crawls {
					l.wake(via+1, 1, "image")
					return
				}
				defer l.hangDisk(1)()
				began := time.Now()
				if l.wake(via+1, 0, "cold"); time.Since(began) > 3*time.Second {
					l.Failf("the request waited %v", time.Since(began))
				}
			})
		}
	}
}

// It has left the replicas and come back since it sealed the stack.
func TestAnOwnerWithoutTheImagesLeavesTheStackToTheirHolder(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			clear(l.images.held[1])
			l.wake(via+1, 0, "image")
		})
		asleepOnNode1(t, func(l *lifeCycleRun) {
			clear(l.images.held[1])
			if home := l.deployVia(via + 1); len(l.images.held[home]) == 0 {
				l.Failf("the deploy ended on node %d", home)
			}
		})
	}
}

func (l *lifeCycleRun) replaceVia(node, old, fresh peer.ID) {
	if err := l.withGroup(caller{l.Node(node).Process(), l.Dice()}, 10*time.Second, func(ctx context.Context, g *group.Handle) error {
		return errors.Join(g.Lead(ctx), g.Replace(ctx, old, fresh))
	}); err != nil {
		l.Failf("replace %d with %d: %v", old, fresh, err)
	}
}

func TestAfterADrainEitherHolderOffersTheWakeToTheOther(t *testing.T) {
	for _, standbyIsSlow := range []bool{true, false} {
		asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
			slow, _ := l.standbyAndThird()
			quick := peer.ID(4)
			if !standbyIsSlow {
				slow, quick = quick, slow
			}
			home := l.Node(1).Process()
			l.replaceVia(2, 0, 4)
			if err := managerOf(home).HandOver(home.Ctx, stackID, 4, 1); err != nil {
				l.Failf("hand over: %v", err)
			}
			l.replaceVia(2, 1, 0)
			l.Sleep(5 * time.Second)
			holder := l.Node(slow).Process()
			managerOf(holder).Tend(holder.Ctx, stackID)
			l.swamped[slow].Store(true)
			l.wake(slow, quick, "image")
		})
	}
}

func TestAHandOverEndsWhenTheNodeIsAReplicaAgain(t *testing.T) {
	asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
		p := l.Node(1).Process()
		home := managerOf(p)
		if err := home.HandOver(p.Ctx, stackID, 3, 1); err != nil {
			l.Failf("hand over: %v", err)
		}
		home.Tend(p.Ctx, stackID)
		l.wake(1, 0, "image")
		l.Sleep(5 * time.Second)
		l.replaceVia(2, 1, 4)
		l.replaceVia(2, 4, 1)
		l.Sleep(5 * time.Second)
		home.Tend(p.Ctx, stackID)
		state, _ := home.Peek(stackID)
		if err := verb.Move(p.Ctx, managerOf(l.Node(state.Owner).Process()), stackID, 1); err != nil {
			l.Failf("move: %v", err)
		}
	})
}

func TestAStackStaysAwayForAsLongAsItsDrainLasts(t *testing.T) {
	asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
		l.wake(1, 1, "image")
		l.images.saveTime, l.images.slow = 70*time.Second, 4
		home := l.Node(1).Process()
		isAdmitted := func() bool {
			pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
			if err == nil {
				pass.Done()
			}
			return err == nil
		}
		for _, after := range []time.Duration{125 * time.Second, 9 * time.Minute, 11 * time.Minute} { // in the copy, the drain, and just after
			time.AfterFunc(after, func() {
				if isAdmitted() {
					l.Failf("the stack woke on the leaving node")
				}
			})
		}
		drain, cancel := within(home, 10*time.Minute)
		defer cancel()
		if err := managerOf(home).HandOver(drain, stackID, 4, 1); err != nil {
			l.Failf("hand over: %v", err)
		}
		if l.Sleep(11 * time.Minute); !isAdmitted() {
			l.Failf("the stack stays away from a replica that never went")
		}
	})
}

func TestAHandOverFailsIfLaterMembersHaveTakenTheNodeBack(t *testing.T) {
	asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
		_, third := l.standbyAndThird()
		l.images.slow = third
		home, result := l.Node(1).Process(), make(chan error, 1)
		go func() { result <- managerOf(home).HandOver(home.Ctx, stackID, third, 1) }()
		l.replaceVia(2, 0, 4)
		l.replaceVia(2, 4, 0)
		l.Sleep(time.Second)
		managerOf(home).Tend(home.Ctx, stackID)
		l.whileAwakeOn(1, func() {
			if <-result == nil {
				l.Failf("the hand-over succeeded with the stack awake")
			}
		})
	})
}

func TestARequestThatASaveHoldsFindsTheImagesOnAReplicaThatJoinedMeanwhile(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			l.images.saveTime = 3 * time.Second
			l.images.refuses = func(node peer.ID) bool { return node != 4 }
			home := l.Node(1).Process()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 4, 1) }()
			time.AfterFunc(time.Second, func() { l.replaceVia(1, 0, 4) })
			l.Sleep(100 * time.Millisecond)
			l.wake(via+1, 4, "image")
		})
	}
}

func TestRequestsAreServedWhileADraftWaitsForASlowStandby(t *testing.T) {
	for _, slow := range []peer.ID{2, 3} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			l.images.drafts, l.images.slow = true, slow
			home := l.Node(1).Process()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 5-slow, 1) }()
			if longest, origins := l.keepAsking(3 * time.Minute); longest > 2*time.Second || origins != "image" {
				l.Failf("a request waited %v, and they met the wakes %q", longest, origins)
			}
		})
	}
}
