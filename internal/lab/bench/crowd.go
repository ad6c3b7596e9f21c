package bench

import (
	"context"
	"fmt"
	"math"
)

// crowd returns trained stacks for a storm.
func (r *run) crowd(ctx context.Context) ([]*stack, error) {
	stacks, err := r.newCrowd(ctx)
	if err != nil {
		return nil, err
	}
	return stacks, r.train(ctx, stacks, r.Idle, pageLoad)
}

func (r *run) newCrowd(ctx context.Context) ([]*stack, error) {
	specs := r.crowdSpecs()
	r.report.AddNote(describeStacks(fmt.Sprintf("storms of %v, then %v requests/s a stack", r.Window, r.Rate), specs))
	return r.provide(ctx, specs)
}

func (r *run) crowdSpecs() (specs []spec) {
	if len(r.Homes) > 0 {
		return r.sharedCrowd()
	}
	hot := r.hotNodes()
	for i := range r.HotWakes * len(hot) {
		specs = append(specs, r.mixed(i, hot[i%len(hot)].Name))
	}
	cool := r.nodes[len(hot):]
	for i := range int(math.Round(coolWakesPerHotWake * float64(r.HotWakes*len(cool)))) {
		specs = append(specs, r.mixed(len(specs), cool[i%len(cool)].Name))
	}
	return specs
}

func (r *run) trained(ctx context.Context, specs []spec) ([]*stack, error) {
	stacks, err := r.provide(ctx, specs)
	if err != nil {
		return nil, err
	}
	return stacks, r.train(ctx, stacks, r.Idle, pageLoad)
}

// keepHot brings back the stacks that a hot node has handed to their standbys.
// Each storm would otherwise be easier than the last.
func (r *run) keepHot(ctx context.Context, stacks []*stack) error {
	if len(r.StartAt) > 0 { // an agreed start leaves no time for it
		return nil
	}
	specs := r.crowdSpecs()
	return each(ctx, indexes(len(stacks)), len(stacks), func(ctx context.Context, i int) error {
		s, home := stacks[i], specs[i].home
		s.broughtBack = false
		if err := r.locate(ctx, s); err != nil || s.home == home {
			return err
		}
		if err := r.idle(ctx, s, r.Idle); err != nil {
			return err
		}
		s.broughtBack = true
		return insist(ctx, func() error { return r.api.Move(ctx, s.name, home) })
	})
}
