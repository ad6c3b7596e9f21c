package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

const retryGap = 500 * time.Millisecond

// rewinder marks and rewinds an app of its own, which is written to all the while.
type rewinder struct {
	*driver
	name    string
	forking sync.Mutex // held while it has a fork
}

func (d *driver) newRewinder(ctx context.Context) (*rewinder, error) {
	r := &rewinder{driver: d, name: fmt.Sprintf("chaos-%d-rewound", d.opts.Seed)}
	_, err := d.nodes[0].api.Deploy(ctx, r.name, client.Change{Code: d.code, Idle: &d.opts.Idle}, io.Discard)
	return r, err
}

func (r *rewinder) run(ctx context.Context, random *rand.Rand) {
	var writers sync.WaitGroup
	defer writers.Wait()
	for _, op := range []witness.Op{witness.Write, witness.Write, witness.Append, witness.Append} {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		writers.Go(func() {
			repeat(ctx, random, 50*time.Millisecond, func(ctx context.Context) {
				step := history.Step{Write: witness.Request{ID: r.lastID.Add(1), Op: op}}
				r.step(ctx, &step, func(ctx context.Context) error {
					_, err := r.ask(ctx, Pick(random, r.nodes), step.Write)
					return err
				})
			})
		})
	}
	const recent = 8
	var points []uint64
	for wait.For(ctx, Between(random, 0, r.opts.RewindEvery)) {
		if r.opts.has(Marks) {
			r.list(ctx, Pick(random, r.nodes))
		}
		if (r.opts.Forks || r.opts.has(Restores)) && r.forking.TryLock() {
			made := r.fork(ctx, random)
			random := rand.New(rand.NewPCG(random.Uint64(), 0))
			writers.Go(func() {
				defer r.forking.Unlock()
				r.useFork(ctx, random, made)
			})
		}
		if point, made := r.mark(ctx, Pick(random, r.nodes)); made {
			points = append(points[max(0, len(points)-recent):], point)
		}
		if len(points) > 0 && wait.For(ctx, Between(random, 0, r.opts.RewindEvery)) {
			to := Pick(random, points)
			if r.opts.has(Cuts) && random.IntN(2) == 0 {
				r.cutRewind(ctx, random, to)
			}
			points = append(points, r.rewind(ctx, random, to)...)
		}
	}
}

func (r *rewinder) list(ctx context.Context, via *entrance) (points []uint64, done bool) {
	step := history.Step{Listed: &history.Listed{}}
	done = r.step(ctx, &step, func(ctx context.Context) error {
		listed, err := via.api.History(ctx, r.name)
		for _, point := range listed.Points {
			step.Listed.Points = append(step.Listed.Points, point.ID)
		}
		return err
	})
	return step.Listed.Points, done
}

func (r *rewinder) mark(ctx context.Context, via *entrance) (point uint64, made bool) {
	var step history.Step
	made = r.step(ctx, &step, func(ctx context.Context) error {
		point, err := via.api.Mark(ctx, r.name, "chaos")
		step.Made = point.ID
		return err
	})
	return step.Made, made
}

// rewind tries until it succeeds or the point has gone, and looks after each try. It returns the point that undoes it, if one try was enough.
func (r *rewinder) rewind(ctx context.Context, random *rand.Rand, to uint64) (undo []uint64) {
	for first, done := true, false; !done && ctx.Err() == nil; first = false {
		step, refused := history.Step{To: to}, false
		done = r.step(ctx, &step, func(ctx context.Context) error {
			end, err := Pick(random, r.nodes).api.Rewind(ctx, r.name, client.Rewind{To: to}, io.Discard)
			if first && end.Undo != 0 {
				step.Made, undo = end.Undo, []uint64{end.Undo}
			}
			refused = isNotFound(err)
			return err
		})
		r.insistOnLook(ctx, random)
		if refused {
			if points, listed := r.list(ctx, Pick(random, r.nodes)); listed && !slices.Contains(points, to) {
				return nil
			}
		}
		if !done && !first { // a short disk refuses at once, for as long as it lasts
			wait.For(ctx, retryGap-step.Took())
		}
	}
	return undo
}

func (r *rewinder) insistOnLook(ctx context.Context, random *rand.Rand) {
	for !r.look(ctx, Pick(random, r.nodes)) && wait.For(ctx, retryGap) {
	}
}

func (r *rewinder) look(ctx context.Context, via *entrance) bool {
	step := history.Step{Seen: &history.Seen{}}
	return r.step(ctx, &step, func(ctx context.Context) error {
		reply, err := r.ask(ctx, via, witness.Request{ID: r.lastID.Add(1), Op: witness.CacheWrite})
		step.Seen.Filling, step.Seen.Boot = reply.Filling, reply.Arrival.Boot
		return errors.Join(err, r.fetch(ctx, via, r.name, witness.AuditPath, nil, &step.Seen.Contents))
	})
}

func (r *rewinder) ask(ctx context.Context, via *entrance, request witness.Request) (reply witness.Reply, err error) {
	if err = r.fetch(ctx, via, r.name, witness.CallPath, request, &reply); reply.Error != "" {
		err = errors.New(reply.Error)
	}
	return reply, err
}

// step records one around do, which the end of the load does not cut short.
func (r *rewinder) step(ctx context.Context, step *history.Step, do func(context.Context) error) (done bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	step.Start = history.Now()
	if err := do(ctx); err != nil {
		step.Error = err.Error()
	}
	step.End = history.Now()
	r.record.Add(history.Entry{Step: step})
	return step.Error == ""
}

// fetch decodes an app's successful answer.
func (d *driver) fetch(ctx context.Context, via *entrance, stack, path string, content, into any) error {
	response, body, err := d.post(ctx, via, d.host(stack), path, content)
	if err != nil {
		return err
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return json.Unmarshal(body, into)
}
