package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/reference"
	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

// Part is one machine's part in storms that a timetable sets for a whole fleet. Unlike a run of its
// own, it waits for nothing past its time, and a stack that fails does not hold the others up.
type Part struct {
	r    *run
	made sync.Mutex // lets Stacks be called during Make
}

// NewPart drives the cluster at config.API, and adds what it measures to results.
func NewPart(config Config, prefix string, results *report.Report, out io.Writer) *Part {
	r := newRun(config, results, out)
	r.prefix = prefix
	return &Part{r: r}
}

// listNodes lets requests enter at the nodes that are up now.
func (p *Part) listNodes(ctx context.Context) error {
	c, err := openCluster(ctx, p.r.Config)
	if err == nil {
		p.r.cluster = c
	}
	return err
}

// forAll runs do for every item, whatever becomes of the others.
func forAll[T any](items []T, limit int, do func(T) error) (err error) {
	var mu sync.Mutex
	_ = each(context.Background(), items, limit, func(_ context.Context, item T) error {
		failure := do(item)
		mu.Lock()
		defer mu.Unlock()
		err = errors.Join(err, failure)
		return nil
	})
	return err
}

// Make deploys and seeds the stacks of config.Homes, as far as ctx lasts.
func (p *Part) Make(ctx context.Context) error {
	r := p.r
	if err := p.listNodes(ctx); err != nil {
		return err
	}
	specs := r.sharedCrowd()
	r.report.AddNote(describeStacks("on each machine", specs))
	for _, runtime := range r.Runtimes {
		if err := insist(ctx, func() error { _, err := r.upload(ctx, programOf(runtime)); return err }); err != nil {
			return err
		}
	}
	made := make([]*stack, len(specs))
	err := forAll(indexes(len(specs)), setupParallel, func(i int) error {
		start := time.Now()
		s, err := r.deploy(ctx, specs[i])
		if err == nil {
			err = r.seed(ctx, s)
		}
		if err == nil {
			made[i] = s
			r.report.AddFigure("make and seed a stack", "s", time.Since(start).Seconds())
		}
		return err
	})
	p.made.Lock()
	defer p.made.Unlock()
	r.stacks = slices.DeleteFunc(made, func(s *stack) bool { return s == nil })
	return err
}

// Storm is the shape of one storm.
type Storm struct {
	Series       string
	Start        time.Time
	SleepBy      time.Time // cuts short the long idling of a new stack
	SurgePercent int       // of the wakes land in the first second
	AtHome       bool      // requests enter at each stack's home
	Doom         Doom
}

// Blow puts the stacks to sleep until the storm's start, and wakes each. One whose sleep was not cold in time is a miss.
func (p *Part) Blow(ctx context.Context, storm Storm) error {
	r := p.r
	if err := p.listNodes(ctx); err != nil {
		return err
	}
	r.enterAtHome = storm.AtHome
	defer func() { r.enterAtHome, r.doom = false, Doom{} }()
	plan := r.planStorm(r.stacks, storm.SurgePercent)
	_ = forAll(plan, len(plan), func(a arrival) error {
		if latest := storm.SleepBy.Add(-firstIdleTimes * r.Idle); a.seeded.After(latest) {
			a.seeded = latest
		}
		a.coolBy(ctx, storm.Start, func(ctx context.Context) error { return r.makeReady(ctx, a) })
		return nil
	})
	r.report.AddFigure(storm.Series+": ready before the start", "s", time.Until(storm.Start).Seconds())
	r.doom = storm.Doom
	var churned atomic.Int32
	failed := forAll(plan, len(plan), func(a arrival) error {
		if a.savedAt >= 0 && sleepUntil(ctx, storm.Start.Add(a.savedAt)) == nil {
			a.coolBy(ctx, storm.Start.Add(a.due), func(ctx context.Context) error { return r.putToSleep(ctx, a.stack, 0) })
		}
		a.savedAt = -1
		err := r.arrive(ctx, a, storm.Start, weather{series: storm.Series})
		if a.noteNotCold(""); err != nil { // it counts all the same
			r.record(storm.Series, a.stack, report.Sample{What: a.name, Miss: report.Failed, Detail: err.Error()})
		} else if r.isHomeOn(r.doom.Paused, a.stack) && time.Now().Before(r.doom.At) && churned.Add(1) <= churnedStacks {
			r.churn(ctx, a.stack)
		}
		return err
	})
	return errors.Join(failed, r.countHandedOn(ctx, r.stacks, storm.Series))
}

// coolBy notes a step towards a cold sleep that has failed, or has not ended in time.
func (s *stack) coolBy(ctx context.Context, deadline time.Time, step func(context.Context) error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := step(ctx); err != nil {
		s.noteNotCold(fmt.Sprintf("%.300s", strings.ReplaceAll(err.Error(), "\n", "; ")))
	}
}

func (s *stack) noteNotCold(why string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notCold = why
}

// Cool puts all the stacks to sleep and out of the page cache, for a storm that another machine will blow.
func (p *Part) Cool(ctx context.Context, deadline time.Time) error {
	if err := p.listNodes(ctx); err != nil { // an empty cache is filled first
		return err
	}
	return forAll(p.r.stacks, len(p.r.stacks), func(s *stack) error {
		s.coolBy(ctx, deadline, func(ctx context.Context) error { return p.r.putToSleep(ctx, s, p.r.Idle) })
		return nil
	})
}

// Sleep puts all the stacks to sleep, for an audit.
func (p *Part) Sleep(ctx context.Context) error {
	if err := p.listNodes(ctx); err != nil { // an empty cache is filled first
		return err
	}
	return forAll(p.r.stacks, len(p.r.stacks), func(s *stack) error { return errors.Join(p.r.refill(ctx, s), p.r.seal(ctx, s)) })
}

// Churn keeps some stack falling asleep until ctx ends, so that a fault finds one in the act.
func (p *Part) Churn(ctx context.Context) {
	r := p.r
	for i := 0; len(r.stacks) > 0 && wait.For(ctx, settlePoll); i++ {
		s := r.stacks[i%len(r.stacks)]
		r.record("", s, r.visit(ctx, s, usualVisit(s), request{due: time.Now(), mayBoot: true}))
		_ = r.api.Sleep(ctx, s.name) // the fault may break it off
	}
}

// Kept is all that it takes to audit a stack.
type Kept struct {
	ID      app.ID         `json:"id"`
	Name    string         `json:"name"`
	Runtime string         `json:"runtime"`
	Size    reference.Size `json:"size"`
	Seed    string         `json:"seed"`
	Boot    string         `json:"boot"`
	Acked   []int64        `json:"acked"`
	Unsure  bool           `json:"unsure,omitempty"` // its cache may be empty
	NotCold string         `json:"not_cold,omitempty"`
}

// Stacks describes the stacks as they are now.
func (p *Part) Stacks() (all []Kept) {
	p.made.Lock()
	defer p.made.Unlock()
	for _, s := range p.r.stacks {
		s.mu.Lock()
		all = append(all, Kept{s.id, s.name, s.runtime, s.size, s.data.Seed, s.boot, slices.Clone(s.acked), s.unsure, s.notCold})
		s.mu.Unlock()
	}
	return all
}

func (k Kept) stack() *stack {
	s := newStack(k.Name, spec{runtime: k.Runtime, size: k.Size}, k.Seed)
	s.id, s.boot, s.acked, s.unsure = k.ID, k.Boot, slices.Clone(k.Acked), k.Unsure
	s.notCold, s.broughtBack = k.NotCold, true
	return s
}

// Adopt adds stacks that another process has made.
func (p *Part) Adopt(stacks []Kept) {
	p.made.Lock()
	defer p.made.Unlock()
	for _, k := range stacks {
		p.r.stacks = append(p.r.stacks, k.stack())
	}
}

// Seek wakes or boots a stack, and looks for every write that it acknowledged. It follows Audit.
func (p *Part) Seek(ctx context.Context, k Kept) error {
	s := k.stack()
	if err := p.r.locate(ctx, s); err != nil {
		return err
	}
	return p.r.audit(ctx, []*stack{s})
}

// PlantLoss deletes a row that a stack has acknowledged, to try an audit.
func (p *Part) PlantLoss(ctx context.Context, k Kept) error {
	return insist(ctx, func() error {
		_, err := p.r.sql(ctx, k.stack(), fmt.Sprint("DELETE FROM visits WHERE nonce = ", k.Acked[rand.IntN(len(k.Acked))]))
		return err
	})
}

// Audit wakes sleeping stacks that any machine has made, and seeks every write that they acknowledged.
// Each is one sample of the series: a miss if the stack is silent or wrong, or was not asleep.
func (p *Part) Audit(ctx context.Context, series string, stacks []Kept) error {
	if err := p.listNodes(ctx); err != nil {
		return err
	}
	return forAll(stacks, setupParallel, func(k Kept) error {
		s := k.stack()
		p.r.report.AddFigure("acknowledged writes sought in a stack", "rows", float64(len(k.Acked)))
		p.r.record(series, s, p.auditOne(ctx, s))
		return nil
	})
}

func (p *Part) auditOne(ctx context.Context, s *stack) report.Sample {
	r, sample := p.r, report.Sample{What: s.name}
	err := r.locate(ctx, s)
	if err == nil {
		if sample = r.visit(ctx, s, usualVisit(s), request{due: time.Now(), wakes: true}); sample.Miss == report.Cold {
			sample.Miss = "" // its tag and its detail tell
		}
		err = r.audit(ctx, []*stack{s})
	}
	if errors.Is(err, ErrBadRows) {
		sample.Miss, sample.Detail = report.Wrong, err.Error()
	} else if err != nil {
		sample.Miss, sample.Detail = cmp.Or(sample.Miss, report.Failed), cmp.Or(sample.Detail, err.Error())
	}
	if sample.Miss != "" {
		sample.Detail += "; " + explain(context.WithoutCancel(ctx), r.api, s.name)
	}
	return sample
}

// explain says where a stack is, while its machines can still be asked.
func explain(ctx context.Context, api *client.Client, name string) string {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	apps, err := api.Apps(ctx, client.AppQuery{Paging: client.Paging{Prefix: name}})
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("listed as %+v", apps)
}
