package sim_test

import (
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
)

func (l *lifeCycleRun) admitOnNode1() *stack.Pass {
	home := l.Node(1).Process()
	pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
	if err != nil {
		l.Failf("admit: %v", err)
	}
	return pass
}

func (l *lifeCycleRun) callOut(pass *stack.Pass) {
	ctx := l.Node(1).Process().Ctx
	conn, _ := pass.Dial(ctx)
	if err := conn.(*part).instance.spec.Gate(ctx); err != nil {
		l.Failf("call out: %v", err)
	}
}

// claimOnNode2 takes the stack from node 1, which hears of it.
func (l *lifeCycleRun) claimOnNode2(*stack.Pass) {
	p := l.Node(2).Process()
	log, err := p.Groups.Open(l.id)
	if err == nil {
		defer log.Close()
		state, _ := managerOf(p).Peek(stackID)
		_, err = ledger.Claim(p.Ctx, log, ledger.Activation{Owner: 2, Revision: state.Revision, Nonce: 1})
	}
	if l.Sleep(100 * time.Millisecond); err != nil {
		l.Failf("claim: %v", err)
	}
}

// The home loses its followers before the output comes, so only the round that ran ahead can let it pass.
func TestRoundAheadCoversOnlyOutputThatNoLaterInputCouldAffect(t *testing.T) {
	type step func(*lifeCycleRun, *stack.Pass)
	var other *stack.Pass
	enter := func(l *lifeCycleRun, _ *stack.Pass) { other = l.admitOnNode1() }
	leave := func(*lifeCycleRun, *stack.Pass) { other.Done() }
	linger := func(l *lifeCycleRun, _ *stack.Pass) { l.Sleep(300 * time.Millisecond) }
	for name, c := range map[string]struct {
		before, after []step // the round
		passes        bool
	}{
		"alone":                     {passes: true},
		"another came and went":     {before: []step{enter, leave}, passes: true},
		"another was there":         {before: []step{enter}, after: []step{leave}},
		"another comes and goes":    {after: []step{enter, leave}},
		"the stack had called out":  {before: []step{(*lifeCycleRun).callOut}},
		"the stack calls out":       {after: []step{(*lifeCycleRun).callOut}},
		"the output is late":        {after: []step{linger}},
		"a takeover has been heard": {after: []step{(*lifeCycleRun).claimOnNode2}},
	} {
		t.Run(name, func(t *testing.T) {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				home, pass := l.Node(1).Process(), l.admitOnNode1()
				if pass == nil {
					return
				}
				defer pass.Done()
				l.Sleep(time.Second) // until the followers know of the wake
				for _, do := range c.before {
					do(l, pass)
				}
				pass.ConfirmAhead(home.Ctx)
				for _, do := range c.after {
					do(l, pass)
				}
				sim.Kill(l.Node(2))
				sim.Kill(l.Node(3))
				ctx, cancel := within(home, time.Second)
				defer cancel()
				if err := pass.Confirm(ctx); (err == nil) != c.passes {
					l.Failf("the gate answers %v", err)
				}
			})
		})
	}
}
