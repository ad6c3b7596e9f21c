package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/lab/report"
)

// burst wakes more and more stacks of one node in the same instant.
func (r *run) burst(ctx context.Context) error {
	stacks, err := r.burstCrowd(ctx, slices.Max(r.Burst))
	r.headline(fmt.Sprint("burst of ", len(stacks)))
	timeIsUp := r.timeIsUp()
	for wakes := 0; err == nil && wakes < r.Wakes && !timeIsUp(); wakes += len(stacks) {
		for i := 0; i < len(r.Burst) && err == nil; i++ {
			if err = r.putAllToSleep(ctx, stacks[:r.Burst[i]]); err == nil {
				series, before := fmt.Sprint("burst of ", r.Burst[i]), r.cost()
				err = r.wakeAll(ctx, stacks[:r.Burst[i]], series)
				r.recordCost(series, r.cost(stacks[:r.Burst[i]]...).Minus(before), r.Burst[i])
			}
		}
	}
	return err
}

// burstCrowd returns trained stacks that are all at home on one node.
func (r *run) burstCrowd(ctx context.Context, count int) ([]*stack, error) {
	specs := make([]spec, count)
	for i := range specs {
		specs[i] = r.mixed(i, r.nodes[0].Name)
	}
	r.report.AddNote(describeStacks("bursts", specs))
	stacks, err := r.trained(ctx, specs)
	if err != nil {
		return nil, err
	}
	// Kept stacks are seeded again, which must not be a burst itself.
	return stacks, each(ctx, stacks, setupParallel, func(ctx context.Context, s *stack) error { return r.idle(ctx, s, 0) })
}

func (r *run) putAllToSleep(ctx context.Context, stacks []*stack) error {
	err := each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error { return r.putToSleep(ctx, s, r.Idle) })
	if err != nil {
		return err
	}
	return each(ctx, stacks, setupParallel, r.evict)
}

// wakeAll wakes stacks in one instant.
func (r *run) wakeAll(ctx context.Context, stacks []*stack, series string) error {
	r.say("%s", series)
	due := time.Now().Add(20 * time.Millisecond)
	return each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error {
		visit := usualVisit(s)
		if err := sleepUntil(ctx, due); err != nil {
			return err
		}
		sample := r.wake(ctx, s, request{due: due}, visit)
		if sample.Miss == report.Refused {
			r.report.AddFigure(series+": refused after", "ms", sample.WaitMS)
		}
		r.record(series, s, sample)
		return ctx.Err()
	})
}
