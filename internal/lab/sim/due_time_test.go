package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/schedule"
	"tidewell/internal/stack/verb"
)

// scheduleOnce gives the stack one line, which is due in a few minutes, and every node a scheduler.
func (l *lifeCycleRun) scheduleOnce(line app.Schedule) (due time.Time) {
	home := l.Node(1).Process()
	due = time.Now().UTC().Truncate(time.Minute).Add(3 * time.Minute)
	line.Cron = due.Format("4 15 * * *")
	release, err := verb.Deploy(home.Ctx, managerOf(home), stackID, func(r app.Release) (app.Release, error) {
		r.Schedules = []app.Schedule{line}
		return r, nil
	}, verb.DeployOptions{NoStart: true})
	if err != nil {
		l.Failf("deploy: %v", err)
	}
	for _, n := range l.Nodes {
		p := n.Process()
		scheduler := schedule.New(p.Ctx, managerOf(p), "localhost")
		scheduler.Set(stackID, release)
		go scheduler.Run(p.Ctx)
	}
	return due
}

func (l *lifeCycleRun) calls() (all []app.Call) {
	for _, n := range l.Nodes {
		all = append(all, managerOf(n.Process()).Background(stackID).Calls...)
	}
	return all
}

func TestACommandThatFallsDueInADrainRunsOnce(t *testing.T) {
	for lead := time.Duration(0); lead < 14*time.Second; lead += 2 * time.Second {
		var calls []app.Call
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home, due := l.Node(1).Process(), l.scheduleOnce(app.Schedule{Command: "20s"})
			request := func(lasts time.Duration) {
				if pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Web, Route: "GET /report"}); err == nil {
					time.AfterFunc(lasts, pass.Done)
				}
			}
			request(0) // which boots it
			l.Sleep(time.Until(due) - lead - time.Second)
			request(5 * time.Second)
			l.Sleep(time.Second)
			go func() {
				members, _ := home.Groups.Members(l.id)
				if err := managerOf(home).HandOver(home.Ctx, stackID, 2, members.Index); err != nil {
					l.Failf("hand over: %v", err)
				}
			}()
			l.Sleep(3 * time.Second)
			request(8 * time.Second)
			l.Sleep(3 * time.Minute)
			calls = l.calls()
		})
		require.Len(t, calls, 1, lead)
		require.False(t, calls[0].Failed, calls[0].Result)
	}
}

func TestATimeThatASuspensionSkippedIsNotCalledAfterIt(t *testing.T) {
	var calls []app.Call
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home, due := l.Node(1).Process(), l.scheduleOnce(app.Schedule{Command: "1s"})
		for _, standing := range []app.Standing{suspendedAlone, {}} {
			if err := verb.Suspend(home.Ctx, managerOf(home), stackID, false, func(app.Standing) (app.Standing, error) { return standing, nil }); err != nil {
				l.Failf("%v", err)
			}
			l.Sleep(max(0, time.Until(due)) + time.Second)
		}
		l.Sleep(time.Minute)
		calls = l.calls()
	})
	require.Empty(t, calls)
}

func TestAHomeClaimsNoTimeThatIsFarAhead(t *testing.T) {
	var refusal error
	var calls []app.Call
	asleepOnNode1(t, func(l *lifeCycleRun) {
		fast, due := l.Node(2).Process(), l.scheduleOnce(app.Schedule{Command: "1s"})
		_, refusal = peer.Call[struct{}](fast.Ctx, managerOf(fast).Peers, 1, "schedule.fire", map[int]any{1: stackID, 2: due.Add(24 * time.Hour).Unix()})
		l.Sleep(time.Minute)
		calls = l.calls()
	})
	require.ErrorContains(t, refusal, "has not come yet")
	require.Empty(t, calls)
}
