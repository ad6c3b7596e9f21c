package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/lab/machine"
)

// The Monday storm: of 15,000 wakes on 3,000 nodes, 150 hot nodes take 40 each and the rest share 9,000.
const (
	coolWakesPerHotWake = 9000.0 / 2850 / 40
	firstSecondPercent  = 40
	pageLoadPercent     = 30 // of wakes are several requests at once
	pageLoadRequests    = 6
	beingSavedPercent   = 15 // of stacks are put to sleep in the first second, and woken last
	slowDiskBytesPerS   = 250_000_000
	slowDiskIOPS        = 3000
)

// zipf returns a number below n, where k is drawn in proportion to 1/(k+1).
func zipf(n int) int {
	left := rand.Float64() * harmonic(n)
	for k := range n {
		if left -= 1 / float64(k+1); left < 0 {
			return k
		}
	}
	return n - 1
}

func harmonic(n int) (sum float64) {
	for k := range n {
		sum += 1 / float64(k+1)
	}
	return sum
}

// arrival is one stack's part in a storm. Its times count from the storm's start.
type arrival struct {
	*stack
	due         time.Duration
	requests    int
	followShare float64       // of the mean rate, by Zipf's law
	savedAt     time.Duration // negative: asleep before the start
}

func planStorm(stacks []*stack, window time.Duration, surgePercent int) []arrival {
	count := len(stacks)
	plan := make([]arrival, count)
	order, pageLoads, ranks, weights := rand.Perm(count), rand.Perm(count), rand.Perm(count), harmonic(count)
	// Those to be saved come last, and must be awake.
	for i, last := count-1, count-1; i >= 0 && last >= count-count*beingSavedPercent/100; i-- {
		if !stacks[order[i]].broughtBack {
			order[i], order[last], last = order[last], order[i], last-1
		}
	}
	for i := range plan {
		a := arrival{stack: stacks[order[i]], due: time.Second + rand.N(window-time.Second), requests: 1, savedAt: -1}
		if i < (count*surgePercent+50)/100 {
			a.due = rand.N(time.Second)
		} else if i >= count-count*beingSavedPercent/100 {
			a.savedAt, a.due = rand.N(time.Second), window/2+rand.N(window/2)
		}
		if pageLoads[i] < (count*pageLoadPercent+50)/100 {
			a.requests = pageLoadRequests
		}
		a.followShare = float64(count) / weights / float64(ranks[i]+1)
		plan[i] = a
	}
	return plan
}

// weather is what one kind of storm adds to the plain one.
type weather struct {
	series string
	// victim is a node that kill ends, killAfter into the storm.
	victim string
	kill   func()
}

const killAfter = 500 * time.Millisecond

// blow runs one storm over stacks that are awake, and leaves them so.
func (r *run) blow(ctx context.Context, stacks []*stack, w weather) error {
	var surge int
	surge, w.series = r.nextShape(w.series)
	plan := planStorm(stacks, r.Window, surge)
	err := each(ctx, plan, len(plan), r.makeReady)
	if err == nil {
		err = r.windTimers(ctx, plan, w.series)
	}
	if err == nil { // again, in case a node has touched one since
		err = each(ctx, plan, setupParallel, func(ctx context.Context, a arrival) error {
			if a.savedAt >= 0 {
				return nil
			}
			return r.evict(ctx, a.stack)
		})
	}
	if err != nil {
		return err
	}
	before, start := r.cost(), r.nextStart()
	r.say("%s: %d wakes begin", w.series, len(plan))
	if w.kill != nil {
		defer time.AfterFunc(time.Until(start)+killAfter, w.kill).Stop()
	}
	err = each(ctx, plan, len(plan), func(ctx context.Context, a arrival) error { return r.arrive(ctx, a, start, w) })
	if err == nil && w.victim == "" {
		r.recordCost(w.series+" and its traffic", r.cost(stacks...).Minus(before), len(stacks))
		err = r.countHandedOn(ctx, stacks, w.series)
	}
	return err
}

// makeReady puts a stack to sleep, unless the storm itself is to.
func (r *run) makeReady(ctx context.Context, a arrival) error {
	if err := r.locate(ctx, a.stack); err != nil {
		return err
	}
	if a.savedAt >= 0 && a.timer == 0 {
		return r.idle(ctx, a.stack, r.Idle)
	}
	return r.putToSleep(ctx, a.stack, r.Idle)
}

// countHandedOn notes how many of a storm's wakes went to a standby.
func (r *run) countHandedOn(ctx context.Context, stacks []*stack, series string) error {
	var moved atomic.Int64
	err := each(ctx, stacks, setupParallel, func(ctx context.Context, s *stack) error {
		home := s.home
		err := r.locate(ctx, s)
		if s.home != home {
			moved.Add(1)
		}
		return err
	})
	r.report.AddFigure(series+": woken on their standbys", "stacks", float64(moved.Load()))
	return err
}

func (r *run) arrive(ctx context.Context, a arrival, start time.Time, w weather) error {
	how := request{due: start.Add(a.due), avoid: w.victim, mayBoot: a.home == w.victim}
	if a.savedAt >= 0 {
		if err := sleepUntil(ctx, start.Add(a.savedAt)); err != nil {
			return err
		}
		if err := r.putToSleep(ctx, a.stack, 0); err != nil && !how.mayBoot {
			return err
		}
		if now := time.Now(); now.After(how.due) {
			how.due = now // it cannot be woken before it is asleep
		}
	}
	visits := someVisits(a.stack, a.requests)
	if err := sleepUntil(ctx, how.due); err != nil {
		return err
	}
	sample := r.wake(ctx, a.stack, how, visits...)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if how.mayBoot {
		return r.outliveNode(ctx, a, how, start.Add(killAfter), sample)
	}
	if r.takesHotWakes(a.home) && w.victim == "" {
		sample.Tags = append(sample.Tags, "hot node")
	}
	if a.requests > 1 {
		sample.Tags = append(sample.Tags, "six at once")
	}
	r.record(w.series, a.stack, sample)
	return r.follow(ctx, a, how, w.series+": next requests")
}

// follow sends the traffic after a wake, at random times that do not depend on the answers.
func (r *run) follow(ctx context.Context, a arrival, how request, series string) error {
	var sending sync.WaitGroup
	defer sending.Wait()
	how.due = time.Now() // the second click comes after the first answer
	for end := how.due.Add(r.Follow); ; {
		how.due = how.due.Add(time.Duration(rand.ExpFloat64() / (r.Rate * a.followShare) * float64(time.Second)))
		if how.due.After(end) {
			return nil
		}
		visit, how := someVisits(a.stack, 1)[0], how
		if err := sleepUntil(ctx, how.due); err != nil {
			return err
		}
		sending.Go(func() {
			if sample := r.visit(ctx, a.stack, visit, how); ctx.Err() == nil {
				sample.PhasesMS, sample.Tags = nil, append(sample.Tags, a.runtime)
				r.record(series, a.stack, sample)
			}
		})
	}
}

func (r *run) storms(ctx context.Context, stacks []*stack, series string) error {
	r.headline(series)
	timeIsUp := r.timeIsUp()
	for wakes := 0; len(r.StartAt) > 0 || wakes < r.Wakes && !timeIsUp(); {
		if err := r.keepHot(ctx, stacks); err != nil {
			return err
		}
		woken := r.takePart(stacks)
		if err := r.blow(ctx, woken, weather{series: series}); err != nil {
			return err
		}
		wakes += len(woken)
	}
	return nil
}

func (r *run) storm(ctx context.Context) error {
	stacks, err := r.crowd(ctx)
	if err != nil {
		return err
	}
	return r.storms(ctx, stacks, "storm")
}

// small is storm for one small machine's share of the fleet, on which no node is hotter than another.
func (r *run) small(ctx context.Context) error {
	if len(r.Homes) == 0 {
		r.Homes = map[string]int{}
		for i := range r.Stacks {
			r.Homes[r.nodes[i%len(r.nodes)].Name]++
		}
	}
	stacks, err := r.crowd(ctx)
	if err != nil {
		return err
	}
	return r.storms(ctx, stacks, "small")
}

// slowDisk is storm with all nodes together capped as one slow disk.
func (r *run) slowDisk(ctx context.Context) (err error) {
	stacks, err := r.crowd(ctx)
	if err != nil {
		return err
	}
	throttle, err := machine.NewThrottle(r.Dir, slowDiskBytesPerS, slowDiskIOPS)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.restart(context.WithoutCancel(ctx)), throttle.Remove()) }()
	err = each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error { return r.idle(ctx, s, r.Idle) })
	if err == nil {
		err = throttle.Inside(func() error { return r.restart(ctx) })
	}
	if err != nil {
		return err
	}
	return r.storms(ctx, stacks, "slow-disk")
}
