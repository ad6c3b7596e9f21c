package sim_test

import (
	"testing"
	"time"
)

func TestHomeGivesUpAStackOnlyIfOneWaitInTheKernelLasts(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.whileAwakeOn(1, func() {
			stays := func(blocked bool, d time.Duration) bool {
				l.images.blocked.Store(blocked)
				l.Sleep(d)
				return managerOf(l.Node(1).Process()).Active(stackID)
			}
			for range 3 {
				if !stays(true, 14*time.Second) || !stays(false, 6*time.Second) {
					l.Failf("the home gave the stack up for a wait that ended")
				}
			}
			if stays(true, 30*time.Second) {
				l.Failf("the home kept the stack")
			}
		})
	})
}
