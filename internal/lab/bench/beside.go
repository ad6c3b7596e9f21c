package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/reference"
	"tidewell/internal/lab/report"
)

// besideGap parts two wakes beside one chore, so that the first has left the disk.
const besideGap = 300 * time.Millisecond

// chore is a neighbour's bulk work, in steps that follow each other at once.
type chore struct {
	prepare func(context.Context) error
	steps   []choreStep
}

type choreStep struct {
	name string
	do   func(context.Context) error
}

// beside wakes one stack at a time, by six requests on routes that it has never served, while a neighbour is saved, copied, swept or repaired.
func (r *run) beside(ctx context.Context) error {
	if len(r.nodes) < 4 {
		return errors.New("a repair needs a node to go to: use --nodes 4 or more")
	}
	specs := make([]spec, r.Stacks)
	for i := range specs {
		specs[i] = r.fullSize(i)
	}
	large, stored := r.fullSize(0), r.fullSize(0)
	large.size.HeapMB *= 4
	stored.size = reference.Size{HeapMB: 16, DBMB: r.HeapMB, CacheMB: 1}
	specs = append(specs, large, stored)
	r.report.AddNote(describeStacks("one at a time, beside the last two", specs))
	stacks, err := r.provide(ctx, specs)
	if err != nil {
		return err
	}
	sleepers := stacks[:r.Stacks]
	chores := []chore{r.wholeSave(stacks[r.Stacks]), r.streamAll(stacks[r.Stacks]), r.drain(stacks[r.Stacks+1]), {}}
	r.headline("beside a save")
	for round, timeIsUp := 0, r.timeIsUp(); round*len(sleepers) < r.Wakes && !timeIsUp(); round++ {
		if err := r.wakeBeside(ctx, sleepers, chores[round%len(chores)]); err != nil {
			return err
		}
	}
	return nil
}

// wholeSave boots a stack, so that its sleep writes and copies all of it, and deletes all of its last image.
func (r *run) wholeSave(s *stack) chore {
	return chore{
		prepare: func(ctx context.Context) error {
			if _, err := r.api.Deploy(ctx, s.name, client.Change{Note: "restart"}, io.Discard); err != nil {
				return err
			}
			return r.seed(ctx, s)
		},
		steps: []choreStep{
			{"a save", func(ctx context.Context) error { return r.seal(ctx, s) }},
			{"a copy", func(ctx context.Context) error { return r.evict(ctx, s) }},
		},
	}
}

// streamAll has a stack that has just woken go through its whole heap, as a collection would.
func (r *run) streamAll(s *stack) chore {
	return chore{
		prepare: func(ctx context.Context) error {
			err := r.putToSleep(ctx, s, 0)
			if err == nil {
				r.record("", s, r.wake(ctx, s, request{due: time.Now()}, usualVisit(s)))
			}
			return err
		},
		steps: []choreStep{{"a sweep", func(ctx context.Context) error {
			r.record("the sweep itself", s, r.visit(ctx, s, sweeping(s, reference.Read), request{due: time.Now()}))
			return ctx.Err()
		}}},
	}
}

// drain empties a node that is home to no sleeper, so that the others copy its replicas as in a repair.
func (r *run) drain(s *stack) chore {
	var drained string
	return chore{
		prepare: func(ctx context.Context) error {
			status, err := r.api.Status(ctx, s.name)
			if err != nil {
				return err
			}
			drained = status.Replicas[slices.IndexFunc(status.Replicas, func(name string) bool { return name != r.nodes[0].Name })]
			return r.putToSleep(ctx, s, 0)
		},
		steps: []choreStep{{"a repair", func(ctx context.Context) error {
			return errors.Join(r.api.Drain(ctx, drained, io.Discard), r.api.Undrain(ctx, drained))
		}}},
	}
}

// wakeBeside spreads the sleepers' wakes over the chore's steps, and files each under the step that it met.
func (r *run) wakeBeside(ctx context.Context, sleepers []*stack, c chore) error {
	err := each(ctx, sleepers, len(sleepers), func(ctx context.Context, s *stack) error { return r.putToSleep(ctx, s, r.Idle) })
	if err == nil && c.prepare != nil {
		err = c.prepare(ctx)
	}
	for i := 0; i < len(c.steps) && err == nil; i++ {
		share := len(sleepers) / (len(c.steps) - i)
		err = r.wakeDuring(ctx, sleepers[:share], c.steps[i])
		sleepers = sleepers[share:]
	}
	for i := 0; i < len(sleepers) && err == nil; i++ {
		r.record("alone", sleepers[i], r.wakeUnseen(ctx, sleepers[i]))
		err = sleepUntil(ctx, time.Now().Add(besideGap))
	}
	return err
}

func (r *run) wakeDuring(ctx context.Context, sleepers []*stack, step choreStep) error {
	ended, began := make(chan error, 1), time.Now()
	go func() {
		err := step.do(ctx)
		r.report.AddFigure(step.name+": time", "ms", milliseconds(time.Since(began)))
		ended <- err
	}()
	for _, s := range sleepers {
		select {
		case err := <-ended:
			return err
		case <-time.After(besideGap/2 + time.Duration(r.dice.Int64N(int64(besideGap)))):
			r.record("beside "+step.name, s, r.wakeUnseen(ctx, s))
		}
	}
	return <-ended
}

func (r *run) wakeUnseen(ctx context.Context, s *stack) report.Sample {
	visits := make([]visit, pageLoadRequests)
	for i := range visits {
		visits[i] = s.referenceVisit(s.data.DrawUnseen(s.dice.Rand, usualFresh))
	}
	return r.wake(ctx, s, request{due: time.Now()}, visits...)
}
