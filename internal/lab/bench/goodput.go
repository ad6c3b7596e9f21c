package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/deadline"
	"tidewell/internal/lab/report"
)

const (
	goodputSeries = "goodput"
	// A visit is a wake and so many more requests, one after another.
	requestsAfterWake = 3
	// Each step is followed by calmLoad, for a third as long.
	calmLoad    = 0.5
	promptWake  = 500 * time.Millisecond
	sleeperPoll = time.Second
)

// dormitory hands out sleeping stacks, so that a visit is a wake however many come.
type dormitory struct {
	*run
	asleep   chan *stack // the longest there comes first
	settling sync.WaitGroup

	mu     sync.Mutex
	waking []*stack // whose visitors wait for their first answers
}

// stay is one visit's outcome. One that found no stack to go to has no samples.
type stay struct {
	due     time.Duration // from its step's start
	joined  bool          // it went to a stack that another visit was waking
	samples []report.Sample
}

// goodput offers wakes at multiples of what the nodes can do, and counts the visits that are answered whole.
func (r *run) goodput(ctx context.Context) error {
	specs := make([]spec, r.Sleepers)
	for i := range specs {
		specs[i] = r.fullSize(i)
		specs[i].home = r.nodes[i%len(r.nodes)].Name
	}
	r.report.AddNote(describeStacks(goodputSeries, specs))
	r.holdsNoneAwake = true
	stacks, err := r.provide(ctx, specs)
	if err == nil {
		err = each(ctx, stacks, setupParallel, func(ctx context.Context, s *stack) error { return errors.Join(r.refill(ctx, s), r.seal(ctx, s)) })
	}
	if err != nil {
		return err
	}
	d := &dormitory{run: r, asleep: make(chan *stack, len(stacks))}
	for _, s := range stacks {
		d.asleep <- s
	}
	defer d.settling.Wait()
	capacity := d.capacity(ctx)
	if capacity == 0 {
		return fmt.Errorf("no visit was answered in %v", r.Flood/3)
	}
	r.report.Score = goodputSeries
	r.report.AddFigure(goodputSeries+": capacity", "visits/s", capacity)
	var steps []goodputStep
	for _, load := range r.Loads {
		d.settling.Wait()
		r.say("%s: %.1f visits a second begin", goodputSeries, load*capacity)
		series := fmt.Sprintf("at %vx", load)
		steps = append(steps, sumUpStep(load, r.Flood, d.offer(ctx, series, load*capacity, calmLoad*capacity)))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	r.reportSteps(steps)
	return nil
}

// capacity returns the visits a second that a few clients get, each of which waits for its last.
func (d *dormitory) capacity(ctx context.Context) float64 {
	var answered atomic.Int64
	var clients sync.WaitGroup
	began := time.Now()
	timed, stop := context.WithTimeout(ctx, d.Flood/3)
	defer stop()
	for range 2 * runtime.NumCPU() {
		clients.Go(func() {
			for timed.Err() == nil {
				select {
				case s := <-d.asleep:
					if (stay{samples: d.wakeAndVisit(ctx, s, "capacity", time.Now())}).isGood() {
						answered.Add(1)
					}
				case <-timed.Done():
				}
			}
		})
	}
	clients.Wait()
	return float64(answered.Load()) / time.Since(began).Seconds()
}

// offer sends visits at times that do not depend on the answers: at one rate for the time of --flood, and then at the calm one.
func (d *dormitory) offer(ctx context.Context, series string, perSecond, calmPerSecond float64) (stays []*stay) {
	var visiting sync.WaitGroup
	defer visiting.Wait()
	began := time.Now()
	for due := time.Duration(0); due < d.Flood+d.Flood/3 && sleepUntil(ctx, began.Add(due)) == nil; {
		one, rate, series := &stay{due: due}, perSecond, series
		if due >= d.Flood {
			rate, series = calmPerSecond, series+", afterwards"
		}
		stays, due = append(stays, one), due+time.Duration(d.dice.ExpFloat64()/rate*float64(time.Second))
		visiting.Go(func() {
			select {
			case s := <-d.asleep:
				one.samples = d.wakeAndVisit(ctx, s, series, began.Add(one.due))
			default:
				if s := d.latestWaking(); s != nil {
					one.joined, one.samples = true, []report.Sample{d.visitAs(ctx, s, series+", joining a wake", request{due: began.Add(one.due), isNew: true})}
				}
			}
		})
	}
	return stays
}

func (d *dormitory) latestWaking() *stack {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waking) == 0 {
		return nil
	}
	return d.waking[len(d.waking)-1]
}

// wakeAndVisit ends at the first miss. The stack returns to the dormitory once it sleeps.
func (d *dormitory) wakeAndVisit(ctx context.Context, s *stack, series string, due time.Time) []report.Sample {
	d.mu.Lock()
	d.waking = append(d.waking, s)
	d.mu.Unlock()
	samples := []report.Sample{d.visitAs(ctx, s, series, request{due: due, wakes: true})}
	d.mu.Lock()
	d.waking = slices.DeleteFunc(d.waking, func(other *stack) bool { return other == s })
	d.mu.Unlock()
	for len(samples) <= requestsAfterWake && samples[len(samples)-1].Miss == "" {
		samples = append(samples, d.visitAs(ctx, s, series+report.Next, request{due: time.Now()}))
	}
	d.settling.Go(func() {
		if err := d.awaitOwnSleep(ctx, s, sleeperPoll); err != nil {
			d.report.AddUnfit("a stack did not fall asleep")
			d.say("%v", err)
			return
		}
		d.asleep <- s
	})
	return samples
}

func (d *dormitory) visitAs(ctx context.Context, s *stack, series string, how request) report.Sample {
	s.mu.Lock() // two visits may draw at once
	v := usualVisit(s)
	s.mu.Unlock()
	sample := d.visit(ctx, s, v, how)
	if sample.Miss == report.Refused { // too many to show
		d.report.AddSamples(series, sample)
	} else {
		d.record(series, s, sample)
	}
	return sample
}

func (s stay) isGood() bool {
	return len(s.samples) > requestsAfterWake && s.samples[requestsAfterWake].Miss == ""
}

// goodputStep is a row of the table. Its counts of visits leave out those that came afterwards, and those of requests do not.
type goodputStep struct {
	load                   float64
	lasted, normalAfter    time.Duration
	offered, unsent, good  int
	prompt                 int
	wakesMS                []float64 // of the good ones, in order
	refused, late          int
	failed, booted, joined int
}

// sumUpStep takes the nodes to be normal again once no visit fails or waits four times as long as a prompt one.
func sumUpStep(load float64, lasted time.Duration, stays []*stay) goodputStep {
	step := goodputStep{load: load, lasted: lasted}
	for _, s := range stays {
		for _, sample := range s.samples {
			step.countMiss(sample)
		}
		if s.due >= lasted {
			if !s.isGood() || s.samples[0].WaitMS > milliseconds(4*promptWake) {
				step.normalAfter = s.due - lasted
			}
			continue
		}
		switch step.offered++; {
		case s.joined:
			step.joined++
		case len(s.samples) == 0:
			step.unsent++
		case s.isGood():
			step.good, step.wakesMS = step.good+1, append(step.wakesMS, s.samples[0].WaitMS)
		}
	}
	slices.Sort(step.wakesMS)
	step.prompt, _ = slices.BinarySearch(step.wakesMS, milliseconds(promptWake))
	return step
}

func (s *goodputStep) countMiss(sample report.Sample) {
	switch sample.Miss {
	case report.Refused:
		if s.refused++; sample.WaitMS > milliseconds(deadline.Promise) {
			s.late++
		}
	case report.Cold:
		s.booted++
	case report.Failed, report.Wrong:
		s.failed++
	}
}

func (s goodputStep) perSecond(count int) float64 { return float64(count) / s.lasted.Seconds() }

func (s goodputStep) row() string {
	waits := "–"
	if s.good > 0 {
		waits = fmt.Sprintf("%.2f; %.2f", s.wakesMS[s.good/2]/1000, s.wakesMS[s.good-1]/1000)
	}
	return fmt.Sprintf("| %v | %.1f | %.1f | %.1f | %s | %d (%d) | %d | %d | %d; %d | %.0f |", s.load, s.perSecond(s.offered), s.perSecond(s.good),
		s.perSecond(s.prompt), waits, s.refused, s.late, s.failed, s.booted, s.joined, s.unsent, s.normalAfter.Seconds())
}

// reportSteps compares the worst step from the capacity up with the best of all.
func (r *run) reportSteps(steps []goodputStep) {
	table := []string{
		"| Load | Visits offered a second | Answered whole | … woken in 500 ms | Wakes: p50; slowest, s | 503 (late) | Failed | Boots | No sleeper left: joined a wake; not sent | Normal after, s |",
		strings.Repeat("|---", 10) + "|",
	}
	peak := max(slices.MaxFunc(steps, func(a, b goodputStep) int { return a.good - b.good }).good, 1)
	for _, step := range steps {
		table = append(table, step.row())
		if step.load >= 1 {
			r.report.AddFigure(goodputSeries+": share of the peak", "%", 100*float64(step.good)/float64(peak))
		}
		r.report.AddFigure(goodputSeries+": failed, booted or refused late", "requests", float64(step.failed+step.booted+step.late))
		r.report.AddFigure(goodputSeries+": normal after", "s", step.normalAfter.Seconds())
	}
	r.say("%s against load:\n\n%s\n", goodputSeries, strings.Join(table, "\n"))
}
