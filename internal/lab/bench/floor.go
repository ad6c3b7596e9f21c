package bench

import (
	"context"
	"time"

	"tidewell/internal/lab/report"
)

// floor blows the first storms again, request for request, over stacks that stay awake. It comes last, so that it teaches no wake.
func (r *run) floor(ctx context.Context, stacks []*stack, series string) error {
	plans := r.plans[:min(r.Floor, len(r.plans))]
	if len(plans) == 0 {
		return nil
	}
	defer func() {
		for _, s := range stacks {
			s.letGo()
		}
	}()
	if err := each(ctx, stacks, setupParallel, r.holdAwake); err != nil {
		return err
	}
	for _, plan := range plans {
		r.say("%s: the same against awake stacks", series)
		if err := each(ctx, plan, setupParallel, r.rehearse); err != nil {
			return err
		}
		start := time.Now().Add(r.Rest)
		err := each(ctx, plan, len(plan), func(ctx context.Context, a arrival) error {
			visits, how := a.firstVisits(), request{due: start.Add(a.due), isNew: true}
			if err := sleepUntil(ctx, how.due); err != nil {
				return err
			}
			r.record(series+report.Awake, a.stack, r.visitAll(ctx, a.stack, how, visits))
			return r.follow(ctx, a, request{}, series+report.Awake+report.Next)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// rehearse brings in the pages that an arrival's first requests need.
func (r *run) rehearse(ctx context.Context, a arrival) error {
	r.record("", a.stack, r.visitAll(ctx, a.stack, request{due: time.Now()}, a.firstVisits()))
	return ctx.Err()
}
