package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/user/client"
	"tidewell/internal/wait"
)

func (r *rewinder) forkName(number int64) string { return fmt.Sprint(r.name, "-", number) }

func (r *rewinder) fork(ctx context.Context, via *entrance) history.Step {
	step := history.Step{Fork: r.lastID.Add(1)}
	r.step(ctx, &step, func(ctx context.Context) error {
		_, err := via.api.Fork(ctx, r.forkName(step.Fork), client.ForkRequest{From: r.name})
		return err
	})
	return step
}

// useFork writes to a fork, looks at it and destroys it. One whose making was cut short gets a single look, since it need not exist.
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
		for again := true; again; {
			again = !r.step(ctx, &history.Step{Fork: made.Fork}, func(ctx context.Context) error { return do(ctx, Pick(random, r.nodes)) }) &&
				made.Error == "" && wait.For(ctx, 500*time.Millisecond)
		}
	}
	insist(func(ctx context.Context, via *entrance) error {
		look := history.Step{Span: made.Span, Fork: made.Fork, Seen: &history.Seen{}}
		err := r.fetch(ctx, via, fork.name, witness.AuditPath, nil, &look.Seen.Contents)
		if err == nil {
			r.record.Add(history.Entry{Step: &look})
		}
		return err
	})
	insist(func(ctx context.Context, via *entrance) error {
		err := via.api.Destroy(ctx, fork.name)
		if gone, ok := errors.AsType[*client.Error](err); ok && gone.Status == http.StatusNotFound {
			return nil
		}
		return err
	})
}
