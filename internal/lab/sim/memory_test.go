package sim_test

import (
	"errors"
	"strings"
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

func TestALargeStackThatIsNeverIdleMakesRoomForThoseWhoWait(t *testing.T) {
	for _, crowded := range []bool{true, false} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			p := l.Node(1).Process()
			l.wake(1, 1, "image")
			if crowded {
				l.short[1].Store(true)
				for _, other := range []string{"x", "y"} {
					go func() { _ = managerOf(p).Pace.AwaitMemory(p.Ctx, other, 100<<20) }()
				}
			}
			if _, origins := l.keepAsking(2 * time.Second); strings.Contains(origins, "image") != crowded || strings.Contains(origins, "cold") {
				l.Failf("crowded: %v, and the wakes were %q", crowded, origins)
			}
		})
	}
}
