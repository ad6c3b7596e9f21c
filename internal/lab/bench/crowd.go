package bench

import (
	"context"
	"fmt"
	"math"
	"slices"

	"tidewell/internal/lab/reference"
)

// crowd returns trained stacks for a storm.
func (r *run) crowd(ctx context.Context) ([]*stack, error) {
	specs := r.crowdSpecs()
	r.report.AddNote(describeStacks(fmt.Sprintf("storms of %v, then %v requests/s a stack", r.Window, r.Rate), specs))
	return r.trained(ctx, specs)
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

func pageLoad(s *stack) []reference.Visit { return someVisits(s, pageLoadRequests) }

// keepHot returns the crowd with new stacks for those that a hot node has handed to their
// standbys. Each storm would otherwise be easier than the last.
func (r *run) keepHot(ctx context.Context, stacks []*stack) ([]*stack, error) {
	if len(r.StartAt) > 0 { // an agreed start leaves no time to make stacks
		return stacks, nil
	}
	if err := each(ctx, stacks, setupParallel, r.locate); err != nil {
		return nil, err
	}
	var moved []*stack
	specs := r.crowdSpecs()
	for i, want := range specs {
		if r.takesHotWakes(want.home) && stacks[i].home != want.home {
			moved = append(moved, stacks[i])
		} else {
			specs[i].home = stacks[i].home
		}
	}
	if len(moved) == 0 {
		return stacks, nil
	}
	r.report.AddFigure("made anew between storms, having left a hot node", "stacks", float64(len(moved)))
	if err := r.destroy(ctx, moved); err != nil {
		return nil, err
	}
	next, err := r.provide(ctx, specs)
	if err != nil {
		return nil, err
	}
	fresh := slices.DeleteFunc(slices.Clone(next), func(s *stack) bool { return slices.Contains(stacks, s) })
	return next, r.train(ctx, fresh, r.Idle, pageLoad)
}
