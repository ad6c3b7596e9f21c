package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
)

const (
	warmUps, awakeRepeats = 2, 3
	longRestPercent       = 12                     // of a storm's stacks then take a long rest
	idleWatch             = 800 * time.Millisecond // a node watches a stack this long before it saves it
)

// variety is storm over apps of many kinds, with requests of many sizes. Each is first timed awake.
func (r *run) variety(ctx context.Context) error {
	stacks, err := r.newCrowd(ctx)
	if err != nil {
		return err
	}
	r.say("timing %d stacks awake", len(stacks))
	err = each(ctx, stacks, max(setupParallel/3, 1), func(ctx context.Context, s *stack) error {
		s.varied = true
		kinds := []func() []visit{func() []visit { return pageLoad(s) }}
		for route := range s.routes() {
			kinds = append(kinds, func() []visit { return []visit{s.draw(route)} })
		}
		return r.timeAwake(ctx, s, kinds...)
	})
	if err == nil {
		err = r.train(ctx, stacks, r.Idle, pageLoad)
	}
	if err != nil {
		return err
	}
	return r.storms(ctx, stacks, "variety")
}

// kindOf names what some visits have in common with those that should take as long.
func kindOf(visits []visit) string {
	if len(visits) > 1 {
		return fmt.Sprint(len(visits), " requests")
	}
	return visits[0].Route
}

// timeAwake notes how long each kind of visits takes with no wake, which for a new stack is before it has ever slept.
func (r *run) timeAwake(ctx context.Context, s *stack, kinds ...func() []visit) error {
	if err := r.refill(ctx, s); err != nil {
		return err
	}
	s.awakeMS = map[string]float64{}
	for _, draw := range kinds {
		var waits []float64
		for range warmUps + awakeRepeats {
			sample := r.visitAll(ctx, s, request{due: time.Now()}, draw())
			if sample.Miss != "" {
				return fmt.Errorf("%s, awake: %s: %s", sample.What, sample.Miss, sample.Detail)
			}
			waits = append(waits, sample.WaitMS)
		}
		s.awakeMS[kindOf(draw())] = slices.Sorted(slices.Values(waits[warmUps:]))[awakeRepeats/2]
	}
	return nil
}

// holdAwake keeps a new stack's timer from running out during the set-up, by a tunnel that carries nothing.
func (r *run) holdAwake(ctx context.Context, s *stack) (err error) {
	if s.timer > 0 && !r.holdsNoneAwake {
		err = insist(ctx, func() (err error) { s.hold, err = r.api.Dial(ctx, s.name, app.Cache); return err })
	}
	return err
}

func (s *stack) letGo() {
	if s.hold != nil {
		_, s.hold = s.hold.Close(), nil
		s.noteUse()
	}
}

// awaitOwnSleep returns once a stack's own timer has put it to sleep.
func (r *run) awaitOwnSleep(ctx context.Context, s *stack, poll time.Duration) error {
	for deadline := time.Now().Add(s.timer + settleTimeout); ; {
		status, err := r.api.Status(ctx, s.name)
		if err == nil && (status.State == app.Asleep || status.State == app.Stopped) {
			return nil
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("%s (%s) does not fall asleep: it is %s: %s", s.name, s.runtime, status.State, status.AwakeBecause), err)
		}
		if err := sleepUntil(ctx, time.Now().Add(poll)); err != nil {
			return err
		}
	}
}

// windTimers wakes the stacks that are to be saved in a storm's first second, and returns just before their timers run out.
func (r *run) windTimers(ctx context.Context, plan []arrival, series string) error {
	start := time.Now()
	return each(ctx, plan, len(plan), func(ctx context.Context, a arrival) error {
		if a.savedAt < 0 || a.timer == 0 {
			return nil
		}
		due := start.Add(a.savedAt)
		if err := sleepUntil(ctx, due); err != nil {
			return err
		}
		r.record(series+": before the storm", a.stack, r.wake(ctx, a.stack, request{due: due}, someVisits(a.stack, 1)...))
		return sleepUntil(ctx, start.Add(a.timer+idleWatch))
	})
}

// takePart returns the stacks that are not on a long rest, and chooses some to begin one after this storm.
func (r *run) takePart(stacks []*stack) []*stack {
	stacks = slices.DeleteFunc(slices.Clone(stacks), func(s *stack) bool { return s.restsLong && s.unusedFor() < r.LongRest })
	for i, at := range r.dice.Perm(len(stacks)) {
		stacks[at].restsLong = r.LongRest > 0 && i < min((len(stacks)*longRestPercent+99)/100, len(stacks)-1)
	}
	return stacks
}
