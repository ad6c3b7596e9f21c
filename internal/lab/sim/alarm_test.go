package sim_test

import (
	"testing"
	"time"

	"tidewell/internal/stack/schedule"
)

func TestAnAlarmOutlastsALongCut(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		l.images.wakeAt = time.Now().Add(time.Minute)
		l.wake(1, 1, "image")
		l.Sleep(5 * time.Second)
		before, _ := managerOf(home).Peek(stackID)
		l.images.wakeAt = time.Time{}
		l.CutOff(1)
		schedule.New(home.Ctx, managerOf(home), "localhost").SetAlarm(stackID, before.WakeUnix)
		l.Sleep(10 * time.Minute)
		l.Heal()
		l.Sleep(2 * time.Minute)
		if after, _ := managerOf(home).Peek(stackID); before.WakeUnix == 0 || after.WakeUnix != 0 {
			l.Failf("the stack was to wake at %d, and is now to wake at %d", before.WakeUnix, after.WakeUnix)
		}
	})
}
