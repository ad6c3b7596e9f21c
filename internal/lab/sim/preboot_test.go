package sim_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/preboot"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/group"
)

func TestAStackThatWouldBootIsBootedAhead(t *testing.T) {
	ask := stack.Ask{ID: stackID, Wake: app.Web}
	crash := func(l *lifeCycleRun) {
		l.whileAwakeOn(1, func() {
			home := l.Node(1).Process()
			_, _ = managerOf(home).Locate(home.Ctx, ask)
			sim.Kill(l.Node(1))
		})
	}
	reboot := func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		if _, err := verb.PrepareReboot(home.Ctx, managerOf(home), true); err != nil {
			l.Failf("prepare: %v", err)
		}
	}
	newKernel := func(l *lifeCycleRun) {
		for _, held := range l.images.held {
			clear(held)
		}
	}
	for name, c := range map[string]struct {
		event func(*lifeCycleRun)
		boots int
		next  host.Origin
	}{
		"its home has crashed":               {func(l *lifeCycleRun) { crash(l); l.Heal() }, 1, host.FromImage},
		"its home is gone":                   {crash, 1, host.FromImage},
		"it was stopped for a reboot":        {func(l *lifeCycleRun) { reboot(l); l.stopHome(time.Minute); l.Heal() }, 1, host.FromImage},
		"all have a new kernel":              {newKernel, 1, host.FromImage},
		"its standby has the old kernel":     {func(l *lifeCycleRun) { clear(l.images.held[1]) }, 0, host.FromImage},
		"a replica that is away may have it": {func(l *lifeCycleRun) { newKernel(l); sim.Kill(l.Node(3)) }, 0, host.FromBoot},
		"so may one that has lost its vote":  {func(l *lifeCycleRun) { l.onlyStandbyIs(1); sim.Kill(l.Node(1)); l.demoteVia(2, 1) }, 0, host.FromBoot},
		"the reboot is yet to come":          {reboot, 0, host.FromBoot},
		"it was deployed not to start":       {func(l *lifeCycleRun) { l.deployVia(1) }, 0, host.FromBoot},
		"and its home crashed in an import": {func(l *lifeCycleRun) {
			l.deployVia(1)
			l.whileAwakeOn(1, func() { sim.Kill(l.Node(1)) })
			l.Heal()
		}, 0, host.FromBoot},
		"it sleeps": {func(*lifeCycleRun) {}, 0, host.FromImage},
	} {
		t.Run(name, func(t *testing.T) {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				p := l.Node(2).Process()
				_, _ = managerOf(p).Locate(p.Ctx, ask)
				l.Sleep(time.Minute)
				c.event(l)
				var starts []host.Origin
				l.images.onStart = func(_ peer.ID, name app.Part, origin host.Origin) {
					if name == app.Web {
						starts = append(starts, origin)
					}
				}
				l.bootAheadFor(5 * time.Minute)
				if _, err := managerOf(p).Locate(p.Ctx, ask); err != nil || len(starts) != c.boots+1 || starts[c.boots] != c.next {
					l.Failf("the app's starts were %v, with the visitor's: %v", starts, err)
				}
			})
		})
	}
}

func TestAnAppThatIsYetToBeStartedIsNotBootedAfterACrash(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.whileAwakeOn(1, func() { sim.Kill(l.Node(1)) }) // as in an import through a tunnel
		l.Heal()
		l.images.onStart = func(_ peer.ID, name app.Part, _ host.Origin) { l.Failf("the %s was started", name) }
		l.bootAheadFor(5 * time.Minute)
	})
}

func (l *lifeCycleRun) demoteVia(node, old peer.ID) {
	if err := l.withGroup(caller{l.Node(node).Process(), l.Dice()}, 10*time.Second, func(ctx context.Context, g *group.Handle) error {
		return errors.Join(g.Lead(ctx), g.Replace(ctx, old, 0), g.Enrol(ctx, old))
	}); err != nil {
		l.Failf("demote %d: %v", old, err)
	}
}

func (l *lifeCycleRun) bootAheadFor(d time.Duration) {
	var nodes sync.WaitGroup
	defer nodes.Wait()
	for _, n := range l.Nodes {
		if p := n.Process(); p != nil {
			nodes.Go(func() {
				m := managerOf(p)
				booter := preboot.Booter{Stacks: m, Logger: p.Logger, Lost: func(id peer.ID, _ time.Duration) bool { return l.Node(id).Process() == nil }}
				for began := time.Now(); time.Since(began) < d; l.Sleep(time.Minute) {
					state, _ := m.Peek(stackID)
					booter.Note(p.Ctx, stackID, state.State)
					booter.BootDue(p.Ctx)
				}
			})
		}
	}
}
