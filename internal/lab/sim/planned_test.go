package sim_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// TestPlannedSteps is the life cycle with deploys, commands, streams, moves, drains, restarts, renewals and
// shortages of memory, and no fault. Its checks are in promises_test.go.
func TestPlannedSteps(t *testing.T) { plannedScenario(true).check(t) }

// TestPlannedStepsUnderFaults has the faults' kills in place of orderly restarts.
func TestPlannedStepsUnderFaults(t *testing.T) { plannedScenario(false).check(t) }

const (
	// plannedTime has room for several evictions that wait for commands.
	plannedTime = 3 * time.Minute
	// endless outlasts every grace.
	endless = 2 * time.Minute
)

type plannedRun struct {
	*lifeCycleRun
	cacheRan  atomic.Bool
	evictions evictions
}

func plannedScenario(calm bool) scenario {
	return scenario{seeds: slowSeeds, run: func(t *testing.T, w *sim.World) int {
		l := &plannedRun{lifeCycleRun: newLifeCycleRun(t, w, 4)}
		l.calm = calm
		defer l.stop()
		l.images.onStart = l.checkCacheIsKept
		l.images.saveTime = sim.Pick(w.Dice("saves"), []time.Duration{0, 0, 300 * time.Millisecond, 3 * time.Second})
		l.images.stopTime = sim.Pick(w.Dice("stops"), []time.Duration{0, 10 * time.Second})
		l.images.drafts = w.Dice("drafts").Chance(0.5)
		for i := range 2 {
			l.client(fmt.Sprint("database", i), func(p caller) { defer l.mustEnd("request", 5*time.Second)(); l.useDatabase(p) })
			l.client(fmt.Sprint("cache", i), func(p caller) { defer l.mustEnd("request", 5*time.Second)(); l.useCache(p) })
		}
		l.sometimes("operator", 20*time.Second, l.operate)
		steps := map[string]func(caller){
			"deploy": l.deploy, "command": l.command, "slow request": l.slowRequest, "move": l.moveHome, "renewal": l.renew, "sleep": l.orderSleep,
			"memory": func(p caller) { l.short[p.ID].Store(p.Chance(0.5)); l.swamped[p.ID].Store(p.Chance(0.2)) },
		}
		for name, step := range steps { // each seed has its own mix
			l.sometimes(name, sim.Pick(w.Dice("mix", name), []time.Duration{5 * time.Second, 30 * time.Second, plannedTime}), step)
		}
		if calm {
			l.Sleep(plannedTime)
		} else {
			l.Torment(plannedTime, "")
		}
		l.settle(l.useDatabase)
		l.expectDormancy()
		l.expectAsleep()
		return l.count()
	}}
}

func (l *plannedRun) sometimes(name string, longestPause time.Duration, step func(caller)) {
	l.client(name, func(p caller) {
		if l.Sleep(p.Between(0, longestPause)); l.over.Load() {
			return
		}
		if p.Process = p.Node.Process(); p.Process != nil {
			step(p)
		}
	})
}

// atHome follows a verb from node to node, as the API does.
func (l *plannedRun) atHome(p caller, name string, limit time.Duration, do func(context.Context, *sim.Process) error) {
	defer l.mustEnd(name, limit)()
	deadline := time.Now().Add(limit)
	on := func(node *sim.Process, do func(context.Context, *sim.Process) error) error {
		if node == nil {
			return peer.ErrUnreachable
		}
		ctx, cancel := context.WithDeadline(node.Ctx, deadline)
		defer cancel()
		return do(ctx, node)
	}
	err := on(p.Process, func(ctx context.Context, entry *sim.Process) error {
		answer, err := managerOf(entry).Locate(ctx, stack.Ask{ID: stackID})
		if err != nil {
			return err
		}
		return &stack.Elsewhere{Node: answer.Node}
	})
	var moved *stack.Elsewhere
	for hops := 0; hops < 3 && errors.As(err, &moved) && moved.Node != 0; hops++ {
		l.Notef("%s begins on node %d", name, moved.Node)
		err = on(l.Node(moved.Node).Process(), do)
	}
	l.Notef("%s has ended: %v", name, err)
}

// someTime is mostly short, now and then longer than a request's grace, and seldom longer than any.
func someTime(p caller) time.Duration {
	return p.Between(0, sim.Pick(p.Dice, []time.Duration{0, time.Second, time.Second, 9 * time.Second, 9 * time.Second, 25 * time.Second, endless}))
}

func (l *plannedRun) deploy(p caller) {
	build, migration := min(someTime(p), 40*time.Second), min(someTime(p), 40*time.Second)
	idle := sim.Pick(p.Dice, []time.Duration{150 * time.Millisecond, 150 * time.Millisecond, 3 * time.Second, time.Minute})
	opts := verb.DeployOptions{NoStart: p.Chance(0.3), Migrate: p.Chance(0.5)}
	l.atHome(p, "deploy", endless, func(ctx context.Context, home *sim.Process) error {
		var inside visit
		_, err := verb.Deploy(ctx, managerOf(home), stackID, func(app.Release) (app.Release, error) {
			inside = l.begin("deploy", home, guestGrace)
			wait.For(ctx, build)
			return app.Release{Idle: idle, Migrate: []string{migration.String()}}, ctx.Err()
		}, opts)
		inside.checkHadItsGrace(ctx, err)
		return err
	})
}

func (l *plannedRun) command(p caller) {
	spec := host.RunSpec{Argv: []string{someTime(p).String()}}
	l.atHome(p, "command", p.Between(0, 2*endless), func(ctx context.Context, home *sim.Process) error {
		v, err := managerOf(home).Visit(ctx, stackID, stack.ToRun)
		if err != nil {
			return err
		}
		defer v.Leave()
		inside := l.begin("command", home, guestGrace)
		_, err = verb.Run(ctx, v, spec)
		inside.checkHadItsGrace(ctx, err)
		inside.checkMadeWay()
		return err
	})
}

func (l *plannedRun) slowRequest(p caller) {
	lasts, streams := someTime(p), p.Chance(0.3)
	ask := stack.Ask{ID: stackID, Wake: app.Web, Route: sim.Pick(p.Dice, []string{"GET /poll", "POST /upload"})}
	l.atHome(p, "slow request", 2*endless, func(ctx context.Context, home *sim.Process) error {
		pass, err := managerOf(home).Admit(ctx, ask)
		if err != nil {
			return err
		}
		defer pass.Done()
		inside := l.begin("request", home, requestGrace)
		if streams {
			if pass.Streams(); l.evictions.longest(inside) > 0 { // it came too late to be waited for
				inside.grace = 0
			}
		}
		wait.For(pass.Context(), lasts)
		inside.checkHadItsGrace(ctx, context.Cause(pass.Context()))
		inside.checkMadeWay()
		return context.Cause(pass.Context())
	})
}

func (l *plannedRun) orderSleep(p caller) {
	l.atHome(p, "sleep", p.Between(0, 15*time.Second), func(ctx context.Context, home *sim.Process) error {
		return managerOf(home).Sleep(ctx, stackID)
	})
}

func (l *plannedRun) moveHome(p caller) {
	l.atHome(p, "move", p.Between(0, time.Minute), func(ctx context.Context, home *sim.Process) error {
		replicas := managerOf(home).Replicas(stackID)
		if len(replicas) == 0 {
			return stack.ErrUnknown
		}
		return verb.Move(ctx, managerOf(home), stackID, sim.Pick(p.Dice, replicas))
	})
}

func (l *plannedRun) renew(p caller) {
	evict, parts := p.Chance(0.5), sim.Pick(p.Dice, [][]app.Part{app.Parts, app.Parts, {app.Web}, {app.DB}, {app.Cache}, nil})
	l.atHome(p, "renewal", endless, func(ctx context.Context, home *sim.Process) error {
		if parts == nil {
			return verb.RenewApp(ctx, managerOf(home), stackID)
		} else if evict {
			defer l.evictions.begin(home)()
		}
		return verb.Renew(ctx, managerOf(home), stackID, verb.Renewal{Parts: parts, Evict: evict})
	})
}

// operate takes one node at a time out of service.
func (l *plannedRun) operate(p caller) {
	if state, _ := managerOf(p.Process).Peek(stackID); state.Owner != 0 && p.Chance(0.5) {
		if p.Process = l.Node(state.Owner).Process(); p.Process == nil {
			return
		}
	}
	if l.calm && p.Chance(0.3) {
		l.restart(p)
	} else {
		l.Notef("the drain of node %d has ended: %v", p.ID, l.drain(p))
	}
	l.Sleep(3 * time.Second)
	for _, n := range l.Nodes {
		l.tend(n.Process())
	}
}

// tend does what a node does once the replicas have changed.
func (l *plannedRun) tend(p *sim.Process) {
	switch {
	case p == nil:
	case p.Groups.Holds(l.id):
		ctx, cancel := within(p, 10*time.Second)
		defer cancel()
		managerOf(p).Tend(ctx, stackID)
	default:
		_ = managerOf(p).Forget(stackID)
	}
}

func (l *plannedRun) restart(p caller) {
	const shutdownGrace = 80 * time.Second
	if p.Chance(0.3) {
		l.prepareReboot(p)
	}
	l.Notef("node %d is told to stop", p.ID)
	ctx, cancel := within(p.Process, shutdownGrace)
	defer cancel()
	ended, evicted := l.mustEnd("stop", shutdownGrace), l.evictions.begin(p.Process)
	managerOf(p.Process).Close(ctx)
	evicted()
	ended()
	sim.Kill(p.Node)
	l.Sleep(p.Between(0, 5*time.Second))
	p.Start()
}

func (l *plannedRun) prepareReboot(p caller) {
	ctx, cancel := within(p.Process, endless)
	defer cancel()
	defer l.mustEnd("preparation for a reboot", endless)()
	defer l.evictions.begin(p.Process)()
	_, err := verb.PrepareReboot(ctx, managerOf(p.Process), true)
	l.Notef("node %d is prepared for a reboot: %v", p.ID, err)
}

// drain does what repair does: it adds a successor, hands the stack over, and drops this node's replica.
func (l *plannedRun) drain(p caller) error {
	const jobTimeout = 10 * time.Minute
	defer l.mustEnd("drain", jobTimeout)()
	ctx, cancel := within(p.Process, jobTimeout)
	defer cancel()
	members, _ := p.Groups.Members(l.id)
	if !slices.Contains(members.Voters, p.ID) {
		return stack.ErrUnknown
	}
	successor := p.ID%4 + 1 // if an earlier drain has left all four voting
	if at := slices.IndexFunc(l.Nodes, func(n *sim.Node) bool { return !slices.Contains(members.Voters, n.ID) }); at >= 0 {
		successor = l.Nodes[at].ID
	}
	l.Notef("node %d is drained to %d", p.ID, successor)
	if !slices.Contains(members.Voters, successor) && p.Chance(0.7) {
		return l.swap(ctx, p, members, successor)
	}
	var err error
	if !slices.Contains(members.Voters, successor) {
		members, err = l.changeAtLeader(ctx, p, members, func(ctx context.Context, g *group.Handle) error { return g.Replace(ctx, 0, successor) })
	}
	if err != nil {
		return err
	}
	if m := managerOf(p.Process); p.Chance(0.2) {
		err = m.Cede(ctx, stackID, stack.Succession{To: successor, Members: members.Index, IfAsleep: true})
	} else {
		evicted := l.evictions.begin(p.Process)
		err = m.HandOver(ctx, stackID, successor, members.Index)
		evicted()
	}
	if err != nil {
		return err
	}
	l.Notef("node %d has handed the stack over", p.ID)
	go l.checkStaysAway(ctx, p.Process, members.Index)
	wait.For(ctx, sim.Pick(p.Dice, []time.Duration{0, 0, time.Second, 10 * time.Second})) // for the log and the releases' files
	_, err = l.changeAtLeader(ctx, p, members, func(ctx context.Context, g *group.Handle) error { return g.Replace(ctx, p.ID, 0) })
	return err
}

// swap is a drain with no earlier release among the replicas.
func (l *plannedRun) swap(ctx context.Context, p caller, members group.Members, successor peer.ID) error {
	members, err := l.changeAtLeader(ctx, p, members, func(ctx context.Context, g *group.Handle) error { return g.Train(ctx, successor) })
	if err != nil {
		return err
	}
	ifAsleep, evicted := p.Chance(0.2), func() {}
	if !ifAsleep {
		evicted = sync.OnceFunc(l.evictions.begin(p.Process))
	}
	defer evicted()
	return managerOf(p.Process).Cede(ctx, stackID, stack.Succession{To: successor, Members: members.Index, IfAsleep: ifAsleep, Swap: func() error {
		evicted()
		l.Notef("node %d has handed the stack over", p.ID)
		wait.For(ctx, sim.Pick(p.Dice, []time.Duration{0, 0, time.Second, 10 * time.Second}))
		_, err := l.changeAtLeader(ctx, p, members, func(ctx context.Context, g *group.Handle) error {
			if g.Members().Index != members.Index {
				return errors.New("the members have changed meanwhile")
			}
			return g.Replace(ctx, p.ID, successor)
		})
		if err != nil {
			stays := members.Voters[(slices.Index(members.Voters, p.ID)+1)%len(members.Voters)]
			after, unknown := l.changeAtLeader(ctx, p, members, func(ctx context.Context, g *group.Handle) error { return g.Replace(ctx, 0, stays) })
			if unknown != nil || !slices.Equal(after.Voters, members.Voters) {
				return stack.Unsettled{Err: err}
			}
		}
		return err
	}})
}

// changeAtLeader leaves the lead where it is, as an awake stack depends on it.
func (l *plannedRun) changeAtLeader(ctx context.Context, p caller, from group.Members, change func(context.Context, *group.Handle) error) (to group.Members, err error) {
	var leader peer.ID
	if err := l.withGroup(p, 5*time.Second, func(ctx context.Context, g *group.Handle) (err error) {
		leader, err = g.FindLeader(ctx)
		return err
	}); err != nil {
		return to, err
	}
	if leader != 0 {
		if p.Process = l.Node(leader).Process(); p.Process == nil {
			return to, peer.ErrUnreachable
		}
	}
	err = l.withGroup(p, 30*time.Second, func(changing context.Context, g *group.Handle) error {
		if err := errors.Join(g.Lead(changing), ctx.Err()); err != nil {
			return err
		} else if !slices.Equal(g.Members().Voters, from.Voters) {
			return errors.New("the members have changed meanwhile")
		}
		err := change(changing, g)
		to = g.Members()
		return err
	})
	return to, err
}
