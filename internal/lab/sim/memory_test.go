package sim_test

import (
	"errors"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/verb"
	"tidewell/internal/wait"
)

func TestAStackThatCannotBeSavedDoesNotBlockTheReliefOfMemory(t *testing.T) {
	const idlest, other = app.ID("idlest.simulated"), app.ID("other.simulated")
	for _, failsAfter := range []time.Duration{0, time.Minute} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			p, mended := l.Node(1).Process(), time.Now().Add(30*time.Second)
			home := managerOf(p)
			l.images.failsToSave = func(id app.ID) bool { return id == idlest && time.Now().Before(mended) && wait.For(p.Ctx, failsAfter) }
			for _, id := range []app.ID{idlest, other} {
				created := home.Create(p.Ctx, id, firstVoters)
				_, deployed := verb.Deploy(p.Ctx, home, id, func(app.Release) (app.Release, error) { return app.Release{Idle: time.Hour}, nil }, verb.DeployOptions{})
				if err := errors.Join(created, deployed); err != nil {
					l.Failf("deploy %s: %v", id, err)
				}
				l.Sleep(2 * time.Second)
			}
			l.short[1].Store(true)
			if l.Sleep(15 * time.Second); home.Active(other) || !home.Active(idlest) {
				l.Failf("the next idlest stack did not sleep instead")
			}
			if l.Sleep(3 * time.Minute); home.Active(idlest) {
				l.Failf("the idlest stack was not tried again")
			}
		})
	}
}
