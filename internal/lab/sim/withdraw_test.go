package sim_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// The home's vote is stored in time, and its claim only on the other two disks.
func TestAClaimThatTimesOutLeavesTheImagesToTheStandby(t *testing.T) {
	eachSlowClaim(t, 4*time.Second, func(l *lifeCycleRun, via peer.ID) { l.wake(via, 0, "image") })
}

func TestASlowClaimOnADiskThatCrawlsGivesWayEarly(t *testing.T) {
	eachSlowClaim(t, 600*time.Millisecond, func(l *lifeCycleRun, via peer.ID) {
		hung, began := make(chan func(), 1), time.Now()
		time.AfterFunc(350*time.Millisecond, func() { hung <- l.hangDisk(1) })
		if l.wake(via, 0, "image"); time.Since(began) > time.Second {
			l.Failf("the request waited %v", time.Since(began))
		}
		(<-hung)()
	})
}

// eachSlowClaim makes the home's next claim take so long: in one sync if it resumes its term, and in two if it must be elected.
func eachSlowClaim(t *testing.T, claimTime time.Duration, check func(l *lifeCycleRun, via peer.ID)) {
	for _, syncs := range []time.Duration{1, 2} {
		for via := range peer.ID(3) {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				if syncs == 2 {
					l.leadOnce(2)
				}
				l.Node(1).SlowSyncs(claimTime / syncs)
				check(l, via+1)
			})
		}
	}
}

// leadOnce has a node lead the log, and lets that come to rest again.
func (l *lifeCycleRun) leadOnce(node peer.ID) {
	lead := func(ctx context.Context, g *group.Handle) error { return g.Lead(ctx) }
	if err := l.withGroup(caller{l.Node(node).Process(), l.Dice("lead")}, time.Second, lead); err != nil {
		l.Failf("lead on node %d: %v", node, err)
	}
	l.Sleep(time.Minute)
}

// Disks that turn slow one by one have many claims withdrawn. The fake parts report an image that runs twice.
func TestWithdrawnClaimsRunNoImageTwice(t *testing.T) {
	scenario{seeds: slowSeeds, run: func(t *testing.T, w *sim.World) int {
		l := newLifeCycleRun(t, w, 3)
		defer l.stop()
		l.client("slower", func(p caller) {
			l.Node(p.ID).SlowSyncs(p.Between(time.Second, 3*time.Second))
			l.Sleep(p.Between(0, 6*time.Second))
			l.Node(p.ID).SlowSyncs(0)
		})
		for i := range 3 {
			l.client(fmt.Sprint("cache", i), func(p caller) {
				l.useCache(p)
				l.Sleep(p.Between(0, 5*time.Second))
			})
		}
		l.Sleep(10 * time.Minute) // most images would not outlast the storm's faults
		l.storm(false, l.useDatabase)
		return len(l.images.ran)
	}}.check(t)
}
