package sim_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/grouptest"
	"tidewell/internal/wait"
)

// TestLog has rival leaders append to a list, while replicas move, and all files are simulated.
func TestLog(t *testing.T) { logScenario.check(t) }

var logScenario = scenario{seeds: 24, run: func(_ *testing.T, w *sim.World) int {
	l := logRun{history: newHistory(w)}
	l.run = newRun(w, "list", sim.Config{Size: 4, Open: func(p *sim.Process, _ group.ID, dir string) (group.Machine, error) {
		return grouptest.OpenList(p.FS, dir)
	}})
	defer l.stop()
	for i := range 2 {
		l.client(fmt.Sprint("writer", i), func(p caller) { l.write(p, p.IntN(20)) })
		l.client(fmt.Sprint("reader", i), l.readRepeatedly)
	}
	// Damage is survived by three voters, so it does not mix with shrinking to fewer.
	variant := w.Dice("variant").IntN(3)
	if variant > 0 {
		l.client("mover", l.move)
	}
	if variant == 2 {
		l.client("resizer", l.resize)
	}
	l.storm(variant < 2, func(p caller) bool { return l.write(p, 0) })
	for _, voter := range l.expectDormancy() {
		if err := l.withGroup(caller{l.Node(voter).Process(), w.Dice()}, time.Second, func(_ context.Context, g *group.Handle) error {
			l.read(l.floor(), listOf(g.Machine()))
			return nil
		}); err != nil {
			w.Failf("open the replica on node %d: %v", voter, err)
		}
	}
	return l.count()
}}

type logRun struct {
	*run
	*history
}

func listOf(machine group.Machine) (list []int) {
	for _, item := range machine.(*grouptest.List).Items() {
		number, _ := strconv.Atoi(string(item.Data))
		list = append(list, number)
	}
	return list
}

// write takes the lead with one record, and then proposes some more all at once.
func (l logRun) write(p caller, more int) bool {
	return nil == l.withGroup(p, 2*time.Second, func(ctx context.Context, g *group.Handle) error {
		floor := l.floor()
		conclude := func(item int, verdict any, err error) {
			if p.Yield(); err == nil {
				l.acknowledged(floor, verdict.(int)-1, item)
			} else if !errors.Is(err, group.ErrOutcomeUnknown) {
				l.refuse(item)
			}
		}
		first := l.newItem()
		_, verdict, err := g.LeadWith(ctx, fmt.Appendf(nil, "%040d", first))
		conclude(first, verdict, err)
		items, proposals := make([]int, more), make([]*group.Proposal, more)
		for i := range more {
			items[i] = l.newItem()
			proposals[i] = g.Propose(fmt.Appendf(nil, "%040d", items[i]))
		}
		for i, proposal := range proposals {
			_, verdict, err := proposal.Wait(ctx)
			conclude(items[i], verdict, err)
		}
		return err
	})
}

// readRepeatedly leads once, and then relies on Confirm to learn that it no longer does.
func (l logRun) readRepeatedly(p caller) {
	_ = l.withGroup(p, 4*time.Second, func(ctx context.Context, g *group.Handle) error {
		err := g.Lead(ctx)
		p.Yield()
		deposed, machine := g.Deposed(), g.Machine()
		for range p.IntN(10) {
			floor := l.floor()
			if err == nil {
				err = g.Confirm(ctx)
			}
			if p.Yield(); err != nil || wait.Closed(deposed) {
				return err
			}
			l.read(floor, listOf(machine))
			p.Sleep(p.Between(0, 500*time.Millisecond))
		}
		return nil
	})
}

// resize adds or removes a voter.
func (l logRun) resize(p caller) {
	_ = l.withGroup(p, 3*time.Second, func(ctx context.Context, g *group.Handle) error {
		err := g.Lead(ctx)
		if p.Yield(); err != nil {
			return err
		}
		var old, fresh peer.ID = 0, sim.Pick(p.Dice, l.Nodes).ID
		if p.Chance(0.5) {
			old, fresh = fresh, 0
		}
		l.Notef("node %d replaces %d by %d", p.ID, old, fresh)
		return g.Replace(ctx, old, fresh)
	})
}
