package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/report"
	"tidewell/internal/user/dev"
)

// A request that was due this long before the node died may have reached it.
const killMargin = 50 * time.Millisecond

// failover is storm, with the node that is home to the most stacks killed at the peak.
func (r *run) failover(ctx context.Context) error {
	stacks, err := r.crowd(ctx)
	if err != nil {
		return err
	}
	r.headline("failover: its sleeping stacks")
	if r.own == nil {
		r.say("failover: kill %s when the wakes begin", r.nodes[0].Name)
		return r.blow(ctx, stacks, weather{series: "failover: other stacks", victim: r.nodes[0].Name})
	}
	timeIsUp := r.timeIsUp()
	for wakes := 0; wakes < r.Wakes && !timeIsUp(); wakes += len(stacks) {
		if err := r.loseNode(ctx, stacks); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) loseNode(ctx context.Context, stacks []*stack) error {
	if err := errors.Join(r.keepHot(ctx, stacks), each(ctx, stacks, setupParallel, r.locate)); err != nil {
		return err
	}
	homes := map[string]int{}
	for _, s := range stacks {
		homes[s.home]++
	}
	byHomes := func(a, b *dev.Node) int { return homes[a.Name] - homes[b.Name] }
	victim, survivor := slices.MaxFunc(r.own.Nodes, byHomes), slices.MinFunc(r.own.Nodes, byHomes)
	r.api, r.code = client.New(survivor.API, r.own.Token), map[string]*client.Code{}
	if err := r.blow(ctx, stacks, weather{series: "failover: other stacks", victim: victim.Name, kill: victim.Kill}); err != nil {
		return err
	}
	if err := victim.Start(); err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := r.own.Await(starting, victim)
	r.pids = r.local.PIDs()
	return err
}

// outliveNode records the wake of a stack whose home dies. If the stack was not
// asleep at that moment, what counts is how long after it the stack answers again.
func (r *run) outliveNode(ctx context.Context, a arrival, how request, died time.Time, first report.Sample) error {
	if a.savedAt < 0 && how.due.After(died.Add(killMargin)) {
		r.record("failover: its sleeping stacks", a.stack, first)
		return nil
	}
	if first.Miss == report.Wrong {
		r.record("", a.stack, first)
	}
	if a.savedAt >= 0 {
		r.record("failover: its stacks that were being saved", a.stack, first)
		return nil
	}
	if err := sleepUntil(ctx, died.Add(killMargin)); err != nil {
		return err
	}
	how.due = died
	sample := r.wake(ctx, a.stack, how, usualVisit(a.stack))
	// A killed process can keep its sockets open for a while, and what is sent to it then has an unknown outcome.
	if sample.Miss == report.Failed {
		r.record("failover: requests that met the dying node", a.stack, sample)
		sample = r.wake(ctx, a.stack, how, usualVisit(a.stack))
	}
	r.record("failover: its awake stacks, since its death", a.stack, sample)
	return ctx.Err()
}
