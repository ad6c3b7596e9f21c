package chaos

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

// unwindTime is for how long a verb that was cut short may be in its repeat's way.
const unwindTime = 10 * time.Second

// cutShort returns a context that ends as by Ctrl-C, after 1 ms to 2 s. Quick verbs are hit as often as slow ones.
func cutShort(ctx context.Context, random *rand.Rand) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Duration(math.Pow(2000, random.Float64())*float64(time.Millisecond)))
}

// afterCut runs a verb that may be repeated. With Cuts it first runs it once more, and cuts that short.
func (d *driver) afterCut(ctx context.Context, random *rand.Rand, verb func(context.Context) error) error {
	if !d.opts.has(Cuts) {
		return verb(ctx)
	}
	brief, cancel := cutShort(ctx, random)
	defer cancel()
	if err := verb(brief); err == nil || brief.Err() == nil {
		return err
	}
	return retryFor(ctx, unwindTime, verb)
}

func retryFor(ctx context.Context, limit time.Duration, verb func(context.Context) error) error {
	for began := time.Now(); ; {
		if err := verb(ctx); err == nil || time.Since(began) >= limit || !wait.For(ctx, retryGap) {
			return err
		}
	}
}

// cutDeploy leaves a deploy, and orders another unless it had ended by then.
func (d *driver) cutDeploy(ctx context.Context, random *rand.Rand, via *entrance, s *stack) {
	brief, cancel := cutShort(ctx, random)
	defer cancel()
	order, deploy := d.newDeploy(via, s, client.Change{})
	_ = d.order(order, func() error {
		err := deploy(brief)
		order.Cut = err != nil && brief.Err() != nil
		return err
	})
	if order.Cut {
		order, deploy = d.newDeploy(via, s, client.Change{})
		_ = d.order(order, func() error { return retryFor(ctx, unwindTime, deploy) })
	}
}

// cutRewind leaves a rewind, most often while that waits for an open request. It asks the history what became of it,
// and looks once the request has ended.
func (r *rewinder) cutRewind(ctx context.Context, random *rand.Rand, to uint64) {
	const visitTime, arrivalTime, commitTime = 7 * time.Second, 500 * time.Millisecond, 3 * time.Second
	via := Pick(random, r.nodes)
	before, err := r.lastRewind(ctx, via)
	if err != nil {
		return
	}
	var visit sync.WaitGroup
	if random.IntN(3) > 0 {
		visit.Go(func() {
			_, _ = r.ask(ctx, via, witness.Request{ID: r.lastID.Add(1), Op: witness.Read, Lasts: visitTime})
			time.Sleep(commitTime)
		})
		time.Sleep(arrivalTime)
	}
	step := history.Step{To: to}
	r.step(ctx, &step, func(ctx context.Context) error {
		brief, cancel := cutShort(ctx, random)
		defer cancel()
		_, err := via.api.Rewind(brief, r.name, client.Rewind{To: to}, io.Discard)
		if err != nil {
			time.Sleep(commitTime)
			after, unread := r.lastRewind(ctx, via)
			step.Denied = unread == nil && after == before
		}
		return err
	})
	visit.Wait()
	r.insistOnLook(ctx, random)
}

// lastRewind returns the point by which the history shows the latest rewind.
func (r *rewinder) lastRewind(ctx context.Context, via *entrance) (point uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	listed, err := via.api.History(ctx, r.name)
	for _, p := range slices.Backward(listed.Points) {
		if p.Cause == app.BeforeRewind {
			return p.ID, err
		}
	}
	return 0, err
}
