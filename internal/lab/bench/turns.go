package bench

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/lab/report"
)

// slowShare is how many times fewer wakes the scenarios get in which one takes seconds.
const slowShare = 20

const minWakeGap = 100 * time.Millisecond

// turns is a series of wakes, one at a time, over a pool of stacks that idle meanwhile.
type turns struct {
	series string
	wakes  int
	idle   time.Duration
	draw   func(*stack) visit
	// sort names the series of a wake, if not all belong to the same.
	sort func(*stack, visit, *report.Sample) string
	// spoil damages a sleeping stack's images, so that it must boot.
	spoil func(*stack) error
	// seal replaces run.seal.
	seal func(context.Context, *stack) error
}

func (r *run) pool(ctx context.Context) ([]*stack, error) {
	specs := make([]spec, r.Stacks)
	for i := range specs {
		specs[i] = r.fullSize(i)
	}
	r.report.AddNote(describeStacks("one at a time", specs))
	return r.provide(ctx, specs)
}

// train takes stacks through unmeasured wakes, so that their images know their usual routes. It leaves them awake.
func (r *run) train(ctx context.Context, stacks []*stack, idle time.Duration, visits func(*stack) []visit) error {
	r.say("training %d stacks", len(stacks))
	sealing := make(chan struct{}, setupParallel) // a first sleep writes all of a stack's memory
	return each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error {
		for range r.Train {
			if err := r.idle(ctx, s, idle); err != nil {
				return err
			}
			sealing <- struct{}{}
			err := r.seal(ctx, s)
			if err == nil {
				err = r.settle(ctx, s)
			}
			if err == nil {
				r.record("", s, r.wake(ctx, s, request{due: time.Now()}, visits(s)...))
			}
			if <-sealing; err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *run) takeTurns(ctx context.Context, t turns) error {
	stacks, err := r.pool(ctx)
	if err == nil && t.spoil == nil {
		err = r.train(ctx, stacks, t.idle, func(s *stack) []visit { return []visit{usualVisit(s)} })
	}
	if err != nil {
		return err
	}
	if t.seal == nil {
		t.seal = r.seal
	}
	var done atomic.Int64
	q := &queue{left: t.wakes, timeIsUp: r.timeIsUp(), gap: max(t.idle/time.Duration(len(stacks)), minWakeGap)}
	return each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error {
		for turn := 0; turn*len(stacks) < t.wakes && q.claim(); turn++ { // a quick stack takes no other's turns
			if err := r.takeTurn(ctx, s, t, q); err != nil {
				return err
			}
			r.progress("%s: wake %d of %d", cmp.Or(t.series, "sleep"), done.Add(1), t.wakes)
		}
		return nil
	})
}

// queue hands out a scenario's wakes, and keeps them apart.
type queue struct {
	turn sync.Mutex    // held through each sleep and each wake
	gap  time.Duration // between wakes, or one's background work would overlap the next

	mu       sync.Mutex // guards all below
	left     int
	timeIsUp func() bool
	nextDue  time.Time
}

func (q *queue) claim() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.left--
	return q.left >= 0 && !q.timeIsUp()
}

func (q *queue) book() time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	due := time.Now()
	if due.Before(q.nextDue) {
		due = q.nextDue
	}
	q.nextDue = due.Add(q.gap)
	return due
}

// takeTurn takes an awake stack through one sleep and one wake.
func (r *run) takeTurn(ctx context.Context, s *stack, t turns, q *queue) error {
	if err := r.idle(ctx, s, t.idle); err != nil {
		return err
	}
	q.turn.Lock()
	err := t.seal(ctx, s)
	q.turn.Unlock()
	if err == nil {
		err = r.settle(ctx, s)
	}
	if err == nil {
		err = sleepUntil(ctx, q.book())
	}
	if err != nil {
		return err
	}
	q.turn.Lock()
	defer q.turn.Unlock()
	return r.wakeAlone(ctx, s, t)
}

func (r *run) wakeAlone(ctx context.Context, s *stack, t turns) error {
	if t.spoil != nil {
		if err := t.spoil(s); err != nil {
			return err
		}
	}
	if err := r.evict(ctx, s); err != nil {
		return err
	}
	visit, before := t.draw(s), r.cost()
	sample := r.wake(ctx, s, request{due: time.Now(), mayBoot: t.spoil != nil}, visit)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	used := r.cost(s).Minus(before)
	if t.sort != nil {
		t.series = t.sort(s, visit, &sample)
	}
	r.recordCost(t.series, used, 1)
	r.record(t.series, s, sample)
	if t.spoil != nil && sample.Miss == "" && s.real == nil {
		r.report.AddFigure("the app's own boot, "+s.runtime, "ms", s.bootMS)
	}
	return nil
}
