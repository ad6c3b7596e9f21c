package sim_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"tidewell/internal/app"
	"tidewell/internal/host/backup"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

func TestAVerbTellsWhyThereIsNoPointBeforeIt(t *testing.T) {
	for _, restores := range []bool{false, true} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			p := l.Node(1).Process()
			m := managerOf(p)
			visit, err := m.Visit(p.Ctx, stackID, stack.ToDeploy)
			if err != nil {
				l.Failf("no visit: %v", err)
				return
			}
			defer visit.Leave()
			running, _, _ := visit.Instance(p.Ctx)
			watched := &watchedRunner{Runner: m.Runner, failsAt: 1}
			m.Runner = watched
			_, _ = running.(*instance).spec.Volume(p.Ctx, app.Web, 0)
			var told strings.Builder
			if restores {
				watched.failsAt = 2 // after the restore's own
				if err := verb.LoadBackup(p.Ctx, visit, backup.Source{}); !errors.Is(err, errFlush) {
					l.Failf("the restore gave %v", err)
				}
				return
			}
			same := func(current app.Release) (app.Release, error) { return current, nil }
			if _, _ = verb.Deploy(p.Ctx, m, stackID, same, verb.DeployOptions{NoStart: true, Out: &told}); !strings.Contains(told.String(), errFlush.Error()) {
				l.Failf("the deploy said %q", told.String())
			}
		})
	}
}

func (*instance) LoadBackup(context.Context, backup.Source) error { return nil }
