package sim_test

import (
	"slices"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/schedule"
)

func TestANodeThatStartsSeesToADueTimeThatHasJustPassed(t *testing.T) {
	for _, test := range []struct {
		dueAgo, deployedAgo time.Duration
		isCalled            bool
	}{{3 * time.Minute, time.Hour, true}, {3 * time.Minute, time.Minute, false}, {6 * time.Minute, time.Hour, false}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home, due := l.Node(1).Process(), time.Now().Add(-test.dueAgo).Truncate(time.Minute)
			hourly := []app.Schedule{{Cron: due.UTC().Format("4 * * * *"), Path: "/"}}
			schedule.New(home.Ctx, managerOf(home), "localhost").Set(stackID, app.Release{Created: time.Now().Add(-test.deployedAgo), Schedules: hourly})
			l.Sleep(time.Minute)
			if state, _ := managerOf(home).Peek(stackID); slices.Contains(state.FiredUnix, due.Unix()) != test.isCalled {
				l.Failf("%+v: the calls were %v", test, state.FiredUnix)
			}
		})
	}
}
