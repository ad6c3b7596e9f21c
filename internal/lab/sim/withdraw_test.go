package sim_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/lab/sim"
)

// The home's vote is stored in time, and its claim only on the other two disks.
func TestAClaimThatTimesOutLeavesTheImagesToTheStandby(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.Node(1).SlowSyncs(2 * time.Second)
			l.wake(via+1, 0, "image")
		})
	}
}

func TestASlowClaimOnADiskThatCrawlsGivesWayEarly(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.Node(1).SlowSyncs(300 * time.Millisecond)
			hung, began := make(chan func(), 1), time.Now()
			time.AfterFunc(350*time.Millisecond, func() { hung <- l.hangDisk(1) })
			if l.wake(via+1, 0, "image"); time.Since(began) > time.Second {
				l.Failf("the request waited %v", time.Since(began))
			}
			(<-hung)()
		})
	}
}

// Disks that turn slow one by one have many claims withdrawn. The fake parts report an image that runs twice.
func TestWithdrawnClaimsRunNoImageTwice(t *testing.T) {
	scenario{seeds: 8, run: func(t *testing.T, w *sim.World) int {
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
