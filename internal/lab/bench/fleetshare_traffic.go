package bench

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

const (
	awakePrefix = "busy-"

	betweenSeries = "awake stacks between rounds, the slow only"
)

// steadyTraffic goes to the awake stacks from the first round's idling to the end. Every answer is checked, and those of a round are all kept.
type steadyTraffic struct {
	timed atomic.Pointer[report.Span] // the latest round
	upset atomic.Pointer[upset]
	sent  atomic.Int64
}

// upset is a time in which awake stacks may boot, and are reported apart.
type upset struct {
	series string
	avoid  string // a node not to enter through
	// sparesOthers says that only a stack with a replica on that node may boot, although any may be renewed.
	sparesOthers bool
}

func (u *upset) request(s *stack, due time.Time) request {
	return request{due: due, avoid: u.avoid, mayBoot: !u.sparesOthers || slices.Contains(s.replicas, u.avoid), mayBeRenewed: u.sparesOthers}
}

// startTraffic returns a function that ends it, and waits for the last answers.
func (f *shareRun) startTraffic(ctx context.Context, send func(context.Context, *stack, visit, time.Time)) (stop func()) {
	var sending sync.WaitGroup
	going, cancel := context.WithCancel(ctx)
	f.traffic.timed.Store(&report.Span{})
	for i, s := range f.awake {
		s.dice.reseed(f.dice.Uint64())
		sending.Go(func() {
			for due := time.Now(); ; {
				if due = due.Add(s.gap(f.Rate * zipfShare(i%f.Awake, f.Awake))); !wait.For(going, time.Until(due)) {
					return
				}
				v := someVisits(s, 1)[0]
				sending.Go(func() { send(ctx, s, v, due) })
			}
		})
	}
	return func() {
		cancel()
		sending.Wait()
		f.report.AddFigure("requests to a machine's awake stacks", "requests", float64(f.traffic.sent.Load()))
	}
}

func (f *shareRun) visitAwake(ctx context.Context, s *stack, v visit, due time.Time) {
	how, otherSeries := request{due: due}, betweenSeries
	if u := f.traffic.upset.Load(); u != nil {
		how, otherSeries = u.request(s, due), u.series
	}
	sample := f.visit(ctx, s, v, how)
	if f.traffic.sent.Add(1); !sample.IsSlow() {
		sample = report.Sample{WaitMS: sample.WaitMS} // there are many
	}
	switch sample.PhasesMS = nil; {
	case ctx.Err() != nil:
	case f.traffic.timed.Load().Has(how.due):
		f.record(report.AwakeStacks, s, sample)
	case sample.IsSlow():
		f.record(otherSeries, s, sample)
	}
}
