package sim_test

import (
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/stack/verb"
)

func TestAReleaseThatIsOnlyInTheLogIsNeeded(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		p := l.Node(1).Process()
		_, err := verb.Deploy(p.Ctx, managerOf(p), stackID, func(r app.Release) (app.Release, error) {
			r.Bundle = "new"
			return r, nil
		}, verb.DeployOptions{NoStart: true})
		if err != nil {
			l.Failf("deploy: %v", err)
		}
		l.Sleep(100 * time.Millisecond)
		sim.Kill(l.Nodes...)
		for _, n := range l.Nodes[:3] {
			n.Start()
			m := managerOf(n.Process())
			peeked, _ := m.Peek(stackID)
			if needs, err := m.Needs(stackID); len(peeked.Releases) != 1 || !needs.Bundles()["new"] {
				l.Failf("a peek shows %d releases, and the replica needs %v (%v)", len(peeked.Releases), needs.Bundles(), err)
			}
			sim.Kill(n)
		}
		l.Heal()
	})
}
