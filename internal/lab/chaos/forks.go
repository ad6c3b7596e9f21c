package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/stack/verb"
	"tidewell/internal/wait"
)

func (r *rewinder) forkName(number int64) string { return fmt.Sprint(r.name, "-", number) }

// fork makes a new app from the present, by the verb of that name or through the archive.
func (r *rewinder) fork(ctx context.Context, random *rand.Rand) history.Step {
	via := Pick(random, r.nodes)
	step := history.Step{Fork: r.lastID.Add(1), Restored: r.opts.has(Restores) && (!r.opts.Forks || random.IntN(2) == 0)}
	name := r.forkName(step.Fork)
	r.step(ctx, &step, func(ctx context.Context) error {
		if step.Restored {
			return r.order(&history.Order{Verb: history.Unarchive, Target: name}, func() error { return r.restore(ctx, random, via, name) })
		}
		return r.order(&history.Order{Verb: history.Fork, Target: name}, func() error {
			request := client.ForkRequest{From: r.name}
			if r.opts.has(Cuts) { // a repeat must name its point, since the parent goes on
				point, err := via.api.Mark(ctx, r.name, "forked")
				if request.At = fmt.Sprint(point.ID); err != nil {
					return err
				}
			}
			return r.afterCut(ctx, random, func(ctx context.Context) error {
				_, err := via.api.Fork(ctx, name, request)
				if err != nil && strings.Contains(err.Error(), verb.ErrNameTaken.Error()) {
					return nil // by the try that was cut short, which the look judges
				}
				return err
			})
		})
	})
	return step
}

// restore makes a point, and brings the app back under another name as soon as its status calls that point archived.
func (r *rewinder) restore(ctx context.Context, random *rand.Rand, via *entrance, name string) error {
	point, err := via.api.Mark(ctx, r.name, "archived")
	if err != nil {
		return err
	}
	for {
		status, err := via.api.Status(ctx, r.name)
		if err == nil && status.Archive != nil && status.Archive.Point >= point.ID {
			return r.afterCut(ctx, random, func(ctx context.Context) error {
				_, err := via.api.Unarchive(ctx, name, client.Unarchive{ArchiveSource: client.ArchiveSource{App: r.name}, ID: status.ID})
				return err
			})
		}
		if !wait.For(ctx, 50*time.Millisecond) {
			return errors.Join(fmt.Errorf("point %d is not archived: %+v", point.ID, status.Archive), err)
		}
	}
}

// useFork writes to a fork, looks at it and destroys it. One whose making has failed gets a single look, since it need not exist.
func (r *rewinder) useFork(ctx context.Context, random *rand.Rand, made history.Step) {
	fork := &rewinder{driver: r.driver, name: r.forkName(made.Fork)}
	for _, op := range []witness.Op{witness.Write, witness.Append} {
		step := history.Step{Fork: made.Fork, Write: witness.Request{ID: r.lastID.Add(1), Op: op}}
		r.step(ctx, &step, func(ctx context.Context) error {
			_, err := fork.ask(ctx, Pick(random, r.nodes), step.Write)
			return err
		})
	}
	insist := func(do func(context.Context, *entrance) error) {
		for !r.step(ctx, &history.Step{Fork: made.Fork}, func(ctx context.Context) error { return do(ctx, Pick(random, r.nodes)) }) && wait.For(ctx, retryGap) {
		}
	}
	insist(func(ctx context.Context, via *entrance) error {
		look := func() error {
			step := history.Step{Span: made.Span, Fork: made.Fork, Restored: made.Restored, Seen: &history.Seen{}}
			err := r.fetch(ctx, via, fork.name, witness.AuditPath, nil, &step.Seen.Contents)
			if err == nil {
				r.record.Add(history.Entry{Step: &step})
			}
			return err
		}
		if made.Error != "" {
			_ = look()
			return nil
		}
		return r.order(&history.Order{Verb: history.Visit, Target: fork.name}, look)
	})
	insist(func(ctx context.Context, via *entrance) error {
		return r.point(ctx, r.host(fork.name), noRelease, func() error { return r.destroy(ctx, random, via.api, fork.name) })
	})
}
