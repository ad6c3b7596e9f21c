package sim_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// cedeToLearner has a node that alone has the images hand them to node 4, which no other replica can stand in for.
func (l *lifeCycleRun) cedeToLearner(leaver peer.ID, swap func() error) {
	l.onlyStandbyIs(leaver)
	l.images.refuses = func(to peer.ID) bool { return to != 4 }
	p := l.Node(leaver).Process()
	var members group.Members
	if err := l.withGroup(caller{p, l.Dice()}, 10*time.Second, func(ctx context.Context, g *group.Handle) error {
		defer func() { members = g.Members() }()
		return errors.Join(g.Lead(ctx), g.Train(ctx, 4))
	}); err != nil {
		l.Failf("train: %v", err)
	}
	go func() {
		_ = managerOf(p).Cede(p.Ctx, stackID, stack.Succession{To: 4, Members: members.Index, Swap: swap})
	}()
	l.Sleep(time.Millisecond)
}

func TestRequestsWaitForTheSwapIfOnlyTheSuccessorGetsTheImages(t *testing.T) {
	for _, leaver := range []peer.ID{1, 2} { // the home, and the standby of a home that has died
		for via := leaver; via <= 4; via++ {
			for _, unaware := range []peer.ID{0, 3, 4} {
				t.Run(fmt.Sprintf("%d leaves, via %d, %d hears late", leaver, via, unaware), func(t *testing.T) {
					asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
						l.cedeToLearner(leaver, func() error {
							l.Sleep(2 * time.Second)
							if unaware != 0 && leaver == 1 {
								l.Node(unaware).SlowSyncs(300 * time.Millisecond)
							}
							l.replaceVia(leaver, leaver, 4)
							return nil
						})
						if leaver != 1 {
							sim.Kill(l.Node(1))
						}
						l.wake(via, 4, "image")
					})
				})
			}
		}
	}
}

func TestAReplicaThatHasNotHeardOfTheSwapOffersTheWakeToTheSuccessor(t *testing.T) {
	asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
		swapped := make(chan struct{})
		l.cedeToLearner(1, func() error {
			defer close(swapped)
			l.Node(3).SlowSyncs(3 * time.Second)
			l.replaceVia(1, 1, 4)
			return nil
		})
		for !wait.Closed(swapped) || l.Node(1).Process().Groups.Holds(l.id) {
			l.Sleep(10 * time.Millisecond)
		}
		l.wake(3, 4, "image")
	})
}

func TestAHomeWhoseSwapFailsWakesItsImagesItself(t *testing.T) {
	for via := peer.ID(1); via <= 3; via++ {
		asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
			l.cedeToLearner(1, func() error {
				sim.Kill(l.Node(4))
				return peer.ErrUnreachable
			})
			l.wake(via, 1, "image")
		})
	}
}

func TestAHomeWhoseSwapMayYetCommitLeavesTheWakeToItsSuccessor(t *testing.T) {
	asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
		l.cedeToLearner(1, func() error {
			time.AfterFunc(500*time.Millisecond, func() { l.replaceVia(2, 1, 4) })
			return stack.Unsettled{Err: group.ErrNotLeader}
		})
		l.wake(2, 4, "image")
	})
}
