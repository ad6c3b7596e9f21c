package sim_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/schedule"
	"tidewell/internal/stack/verb"
)

// A part speaks no HTTP, and hangs up on a call.
func (*part) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }
func (*part) Read([]byte) (int, error)  { return 0, io.EOF }
func (*part) Close() error              { return nil }

func TestAMissedCallIsMadeOnceAndNoneFromBeforeItsRelease(t *testing.T) { requireMissedCall(t) }

// A node that starts reads its last checkpoint, and then the rest of its log.
func TestAMissedCallIsMadeThoughAnEarlierReleaseIsLearnedFirst(t *testing.T) {
	requireMissedCall(t, app.Release{Version: 1, Schedules: []app.Schedule{{Cron: "0 0 29 2 *", Path: "/former"}}})
}

func requireMissedCall(t *testing.T, earlier ...app.Release) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		before := time.Now().UTC().Truncate(time.Minute)
		missed := before.Add(2 * time.Minute)
		release, err := verb.Deploy(home.Ctx, managerOf(home), stackID, func(r app.Release) (app.Release, error) {
			r.Schedules = []app.Schedule{{Cron: before.Format("4 15 * * *"), Path: "/early"}, {Cron: missed.Format("4 15 * * *"), Path: "/missed"}}
			return r, nil
		}, verb.DeployOptions{NoStart: true})
		l.Sleep(20 * time.Minute)
		for _, n := range l.Nodes {
			p := n.Process()
			scheduler := schedule.New(p.Ctx, managerOf(p), "localhost")
			for _, learned := range append(earlier, release) {
				scheduler.Set(stackID, learned)
			}
		}
		l.Sleep(time.Minute)
		if state, _ := managerOf(home).Peek(stackID); err != nil || !slices.Equal(state.FiredUnix, []int64{missed.Unix()}) {
			l.Failf("wanted a call for %d, and got %v, %v", missed.Unix(), state.FiredUnix, err)
		}
	})
}

func TestACallIsMadeUpAfterALongLossOfTheQuorum(t *testing.T) {
	for _, startsAfter := range []time.Duration{0, 3 * time.Minute} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home := l.Node(1).Process()
			missed := time.Now().UTC().Truncate(time.Minute).Add(2 * time.Minute)
			release, err := verb.Deploy(home.Ctx, managerOf(home), stackID, func(r app.Release) (app.Release, error) {
				r.Schedules = []app.Schedule{{Cron: missed.Format("4 15 * * *"), Path: "/missed"}}
				return r, nil
			}, verb.DeployOptions{NoStart: true})
			l.Sleep(30 * time.Second)
			l.CutOff(1)
			l.Sleep(startsAfter)
			scheduler := schedule.New(home.Ctx, managerOf(home), "localhost")
			scheduler.Set(stackID, release)
			go scheduler.Run(home.Ctx)
			l.Sleep(20 * time.Minute)
			l.Heal()
			l.Sleep(2 * time.Minute)
			if state, _ := managerOf(home).Peek(stackID); err != nil || !slices.Equal(state.FiredUnix, []int64{missed.Unix()}) {
				l.Failf("wanted a call for %d, and got %v, %v", missed.Unix(), state.FiredUnix, err)
			}
		})
	}
}
