package bench

import (
	"context"
	"errors"
	"time"
)

// awakeOnANode is the fleet's 5% of 133. It matters, as they share the node's polls.
const awakeOnANode = 7

// idleAwake measures the processor time that stacks take while they are awake and do nothing, beyond what their nodes take while they sleep.
func (r *run) idleAwake(ctx context.Context) error {
	if r.meter == nil {
		return errors.New("this scenario watches the nodes' processes, so it cannot run with --api")
	}
	specs := make([]spec, awakeOnANode)
	for i := range specs {
		specs[i] = r.lighten(r.fullSize(i))
	}
	r.report.AddNote(describeStacks("idle and awake", specs))
	stacks, err := r.provide(ctx, specs)
	if err != nil {
		return err
	}
	// A share of one core, once the chores that follow a wake or a sleep are over.
	share := func() (float64, error) {
		if err := sleepUntil(ctx, time.Now().Add(trimTime)); err != nil {
			return 0, err
		}
		used, took, err := r.costOf(func() error { return sleepUntil(ctx, time.Now().Add(6*r.Follow)) })
		return 100 * used.CPU.Seconds() / took.Seconds(), err
	}
	if err := each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error { return r.putToSleep(ctx, s, r.Idle) }); err != nil {
		return err
	}
	asleep, err := share()
	if err != nil {
		return err
	}
	for _, s := range stacks {
		r.record("", s, r.wake(ctx, s, request{due: time.Now()}, usualVisit(s)))
	}
	awake, err := share()
	if err != nil {
		return err
	}
	r.report.AddFigure("idle, awake: a stack's CPU, with its nodes' work for it", "% of a core", (awake-asleep)/float64(len(stacks)))
	r.report.AddFigure("idle, awake: the nodes' CPU while those sleep", "% of a core", asleep)
	return r.destroy(ctx, stacks)
}
