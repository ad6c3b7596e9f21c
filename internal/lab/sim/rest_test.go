package sim_test

import (
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

func TestAStackRestsAfterABootWithoutAVisitor(t *testing.T) {
	renewed := func(t *testing.T, then func(*lifeCycleRun, *stack.Manager)) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home := l.Node(1).Process()
			m := managerOf(home)
			release := func(app.Release) (app.Release, error) { return app.Release{Idle: time.Hour}, nil }
			if _, err := verb.Deploy(home.Ctx, m, stackID, release, verb.DeployOptions{}); err != nil {
				l.Failf("deploy: %v", err)
			} else if err := m.Sleep(home.Ctx, stackID); err != nil {
				l.Failf("sleep: %v", err)
			}
			m.BootRest = time.Minute
			if err := verb.Renew(home.Ctx, m, stackID, verb.Renewal{Parts: app.Parts}); err != nil {
				l.Failf("renew: %v", err)
			}
			then(l, m)
		})
	}
	t.Run("and then sleeps", func(t *testing.T) {
		renewed(t, func(l *lifeCycleRun, m *stack.Manager) {
			began, over := time.Now(), make(chan struct{})
			m.AfterRest(stackID, func() { close(over) })
			<-over
			if rested := time.Since(began); rested < time.Minute || m.Active(stackID) {
				l.Failf("after %v it is awake: %t", rested, m.Active(stackID))
			}
		})
	})
	t.Run("but a visitor has its whole idle time", func(t *testing.T) {
		renewed(t, func(l *lifeCycleRun, m *stack.Manager) {
			pass, err := m.Admit(l.Node(1).Process().Ctx, stack.Ask{ID: stackID, Wake: app.Web})
			if err != nil {
				l.Failf("request: %v", err)
				return
			}
			pass.Done()
			if l.Sleep(30 * time.Minute); !m.Active(stackID) {
				l.Failf("it sleeps")
			}
		})
	})
	t.Run("and the next boot waits for its memory", func(t *testing.T) {
		renewed(t, func(l *lifeCycleRun, m *stack.Manager) {
			began, ctx := time.Now(), l.Node(1).Process().Ctx
			v, err := m.Visit(ctx, stackID, stack.ToRenew)
			if err != nil {
				l.Failf("visit: %v", err)
				return
			}
			v.Leave()
			if v.SleepOnceRested(ctx); time.Since(began) < time.Minute {
				l.Failf("there was room after %v", time.Since(began))
			}
		})
	})
}
