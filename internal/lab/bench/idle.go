package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/lab/machine"
)

// trimTime is how long a quiet node may take to give garbage back to the system.
const trimTime = 25 * time.Second

// idleCost measures what sleeping stacks cost their nodes: what more of them add,
// and what the nodes use while nothing happens. Each reading follows a restart,
// so that it does not count what the set-up left behind.
func (r *run) idleCost(ctx context.Context) error {
	if r.own == nil {
		return errors.New("this scenario looks into the nodes and restarts them, so it cannot run with --api")
	}
	for _, part := range []func(context.Context) error{r.idleDisk, r.idleAwake, r.idleNext} {
		if err := part(ctx); err != nil {
			return err
		}
	}
	tiny := r.fullSize(0)
	tiny.size.HeapMB, tiny.size.DBMB, tiny.size.CacheMB, tiny.home = 1, 1, 1, ""
	// Every node gets a stack first, so that its fixed pool of sandboxes is in both readings.
	specs := []spec{r.fullSize(0)}
	for _, n := range r.nodes {
		specs = append(specs, spec{runtime: tiny.runtime, size: tiny.size, home: n.Name})
	}
	stacks, err := r.trained(ctx, specs)
	if err != nil {
		return err
	}
	big := stacks[0]
	if err := r.putToSleep(ctx, big, r.Idle); err != nil {
		return err
	}
	if err := r.imageSize(ctx, big); err != nil {
		return err
	}
	before, err := r.atRest(ctx, "few stacks")
	if err != nil {
		return err
	}

	crowd := make([]*stack, r.Sleepers)
	err = each(ctx, indexes(len(crowd)), setupParallel, func(ctx context.Context, i int) (err error) {
		r.progress("idle: stack %d of %d", i+1, len(crowd))
		if crowd[i], err = r.deploy(ctx, tiny); err == nil {
			err = r.seed(ctx, crowd[i])
		}
		if err != nil {
			return err
		}
		return r.seal(ctx, crowd[i])
	})
	if err == nil { // fails if any still has a process or a descriptor
		err = each(ctx, crowd, setupParallel, r.evict)
	}
	if err != nil {
		return err
	}
	after, err := r.atRest(ctx, fmt.Sprint(len(crowd), " more"))
	if err != nil {
		return err
	}
	added, replicas := after.Minus(before), float64(len(crowd)*min(len(r.nodes), 3))
	r.report.AddFigure("idle: memory per replica of a stack", "KB", float64(added.HeapBytes)/1024/replicas)
	r.report.AddFigure("idle: descriptors per replica", "", float64(added.Descriptors)/replicas)
	return r.destroy(ctx, crowd)
}

func (r *run) imageSize(ctx context.Context, s *stack) error {
	if err := r.locate(ctx, s); err != nil {
		return err
	}
	for _, n := range r.own.Nodes {
		if n.Name == s.home {
			bytes, err := machine.DiskBytes(machine.ImageDir(n.Dir, s.id))
			r.report.AddFigure("idle: images of one stack", "MB", megabytes(bytes))
			r.report.AddFigure("idle: images over live data", "×", megabytes(bytes)/float64(s.size.HeapMB+s.size.DBMB+s.size.CacheMB))
			return err
		}
	}
	return nil
}

func (r *run) atRest(ctx context.Context, label string) (machine.Usage, error) {
	if err := r.restart(ctx); err != nil {
		return machine.Usage{}, err
	}
	if err := sleepUntil(ctx, time.Now().Add(trimTime)); err != nil {
		return machine.Usage{}, err
	}
	before := r.cost()
	if err := sleepUntil(ctx, time.Now().Add(r.Follow)); err != nil {
		return machine.Usage{}, err
	}
	after, nodes := r.cost(), float64(len(r.nodes))
	r.report.AddFigure("idle, "+label+": a node's CPU", "% of a core", 100*float64(after.CPU-before.CPU)/float64(r.Follow)/nodes)
	r.report.AddFigure("idle, "+label+": a node's own memory", "MB", megabytes(after.HeapBytes)/nodes)
	r.report.AddFigure("idle, "+label+": a node's threads", "", float64(after.Threads)/nodes)
	return after, nil
}

func indexes(count int) []int {
	all := make([]int, count)
	for i := range all {
		all[i] = i
	}
	return all
}
