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
	specs := make([]spec, slices.Max(r.Burst))
	for i := range specs {
		specs[i] = r.mixed(i, r.nodes[0].Name)
	}
	r.report.AddNote(describeStacks("bursts", specs))
	stacks, err := r.trained(ctx, specs)
	if err == nil { // kept stacks are seeded again, which must not be a burst itself
		err = each(ctx, stacks, setupParallel, func(ctx context.Context, s *stack) error { return r.idle(ctx, s, 0) })
	}
	r.headline(fmt.Sprint("burst of ", len(specs)))
	timeIsUp := r.timeIsUp()
	for wakes := 0; err == nil && wakes < r.Wakes && !timeIsUp(); wakes += len(specs) {
		for i := 0; i < len(r.Burst) && err == nil; i++ {
			err = r.burstOnce(ctx, stacks[:r.Burst[i]])
		}
	}
	return err
}

func (r *run) burstOnce(ctx context.Context, stacks []*stack) error {
	err := each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error { return r.putToSleep(ctx, s, r.Idle) })
	if err == nil {
		err = each(ctx, stacks, setupParallel, r.evict)
	}
	if err != nil {
		return err
	}
	series := fmt.Sprint("burst of ", len(stacks))
	r.say("%s", series)
	before, due := r.cost(), time.Now().Add(20*time.Millisecond)
	err = each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error {
		visit := usualVisit(s.data)
		if err := sleepUntil(ctx, due); err != nil {
			return err
		}
		sample := r.wake(ctx, s, request{due: due}, visit)
		sample.Tags = nil
		if sample.Miss == report.Refused {
			r.report.AddFigure(series+": refused after", "ms", sample.WaitMS)
		}
		r.record(series, s, sample)
		return ctx.Err()
	})
	r.recordCost(series, r.cost(stacks...).Minus(before), len(stacks))
	return err
}
