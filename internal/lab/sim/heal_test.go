package sim_test

import (
	"context"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

// acrossAHeal cuts a replica off while it is asked for the stack again and again, and ends the cut
// at some moment of such an ask. Whenever that is, the cache must not boot.
func acrossAHeal(t *testing.T, asTheCutEnds func(l *lifeCycleRun)) {
	for _, cut := range []peer.ID{2, 3} { // one is the standby
		for lasting := 4 * time.Second; lasting < 7200*time.Millisecond; lasting += 190 * time.Millisecond {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				p := l.Node(cut).Process()
				ask := func() error {
					ctx, cancel := within(p, 4500*time.Millisecond)
					defer cancel()
					answer, err := managerOf(p).Locate(ctx, stack.Ask{ID: stackID, Wake: app.Cache})
					if answer.Wake == "cold" {
						l.Failf("after a cut of %v, node %d had the cache booted on node %d", lasting, cut, answer.Node)
					}
					return err
				}
				_ = ask() // so that it has connections, which the cut leaves hanging
				l.Sleep(time.Second)
				l.wake(1, 1, "image")
				l.Sleep(time.Second)
				l.CutOff(cut)
				answered, done := context.WithCancel(p.Ctx)
				go func() {
					defer done()
					for ask() != nil && p.Ctx.Err() == nil {
						p.Sleep(10 * time.Millisecond)
					}
				}()
				l.Sleep(lasting)
				asTheCutEnds(l)
				if answered.Err() == nil {
					l.Failf("node %d had no answer after the cut", cut)
				}
			})
		}
	}
}

func TestAReplicaThatWasCutOffDoesNotBootASleepingStack(t *testing.T) {
	acrossAHeal(t, func(l *lifeCycleRun) {
		l.CutOff(0)
		l.Sleep(5 * time.Second)
	})
}

func TestAReplicaThatWasCutOffLeavesAnAwakeStackWhereItIs(t *testing.T) {
	acrossAHeal(t, func(l *lifeCycleRun) {
		l.whileAwakeOn(1, func() {
			l.CutOff(0)
			l.Sleep(5 * time.Second)
		})
	})
}

func TestAReplicaThatWasCutOffTakesOverFromAHomeThatDiedMeanwhile(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.whileAwakeOn(1, func() {
			l.CutOff(2)
			sim.Kill(l.Node(1))
			time.AfterFunc(time.Second, func() { l.CutOff(0) })
			l.wake(2, 0, "cold")
		})
	})
}
