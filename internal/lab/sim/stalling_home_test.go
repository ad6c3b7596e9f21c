package sim_test

import (
	"testing"
	"time"
)

func TestAHomeThatHasLatelyStalledAndAnsweredGetsMoreTime(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.whileAwakeOn(1, func() {
			for _, stall := range []time.Duration{600 * time.Millisecond, 2500 * time.Millisecond} {
				l.Node(1).Pause(stall)
				l.wake(2, 1, "")
				l.Sleep(time.Second)
			}
			l.Node(1).Pause(time.Minute)
			l.wakeInTime(2, 0, "cold")
		})
	})
}
