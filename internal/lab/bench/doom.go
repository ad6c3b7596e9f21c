package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/report"
)

const (
	// balancerLag is how long clients are still sent to a machine that has fallen silent.
	balancerLag = 5 * time.Second
	// doomedPatience is how long they wait there: twice the time in which a live node must refuse.
	doomedPatience = 10 * time.Second
	// So many stacks of a machine keep falling asleep, from churnAhead before its pause is due.
	churnedStacks, churnAhead = 4, time.Second
	// A sleep that takes longer than caughtAfter has met the pause.
	caughtAfter = 3 * time.Second
)

// HomeFails tags the requests to a stack whose home meets a fault in the storm.
const HomeFails = "its home fails"

// Doom is the failure of some machines during a storm.
type Doom struct {
	Machines   []string
	Paused     []string // those of them that are to be caught in mid-sleep
	At, Latest time.Time
	// SilentSince is zero for a machine that still answers.
	SilentSince func(machine string) time.Time
}

func (d Doom) takes(n client.Node) bool { return slices.Contains(d.Machines, n.Machine) }

func (d Doom) isShunned(machine string) bool {
	since := d.SilentSince(machine)
	return !since.IsZero() && time.Since(since) > balancerLag
}

func (r *run) isHomeOn(machines []string, s *stack) bool {
	return slices.ContainsFunc(r.nodes, func(n client.Node) bool { return n.Name == s.home && slices.Contains(machines, n.Machine) })
}

// visit sends one request and judges the answer. One that is lost with its entry is a miss.
func (r *run) visit(ctx context.Context, s *stack, v visit, how request) (sample report.Sample) {
	if len(r.doom.Machines) == 0 {
		return r.visitOnce(ctx, s, v, how)
	}
	if entry := r.nodes[v.entry%len(r.nodes)]; r.doom.takes(entry) && !r.doom.isShunned(entry.Machine) {
		sample = r.visitAtDoomed(ctx, s, v, how)
	} else {
		sample = r.visitOnce(ctx, s, r.spared(v), how)
	}
	if r.isHomeOn(r.doom.Machines, s) {
		sample.Tags = append(sample.Tags, HomeFails)
	}
	return sample
}

// visitAtDoomed follows a wake that is lost with another request, so that every stack is woken. That one counts only if it is wrong.
func (r *run) visitAtDoomed(ctx context.Context, s *stack, v visit, how request) report.Sample {
	patient, cancel := context.WithTimeout(ctx, doomedPatience)
	defer cancel()
	how.entryMayDie = true
	sample := r.visitOnce(patient, s, v, how)
	if sample.Miss == report.Unreached && how.wakes {
		r.record("", s, r.visitOnce(ctx, s, r.spared(usualVisit(s)), request{due: time.Now(), mayBoot: true}))
	}
	return sample
}

// churn keeps a stack falling asleep until its machine's pause catches it in the act, and then asks for it elsewhere.
func (r *run) churn(ctx context.Context, s *stack) {
	_ = sleepUntil(ctx, r.doom.At.Add(-churnAhead))
	for ctx.Err() == nil && time.Now().Before(r.doom.Latest) {
		brief, cancel := context.WithTimeout(ctx, caughtAfter)
		series := ""
		if err := r.api.Sleep(brief, s.name); err != nil {
			series = "requests to stacks whose sleep the pause broke off"
		}
		cancel()
		sample := r.visitOnce(ctx, s, r.spared(usualVisit(s)), request{due: time.Now(), mayBoot: true})
		if r.record(series, s, sample); series != "" || sample.WaitMS > milliseconds(caughtAfter) {
			return
		}
	}
}

// Revive sends one request to each stack whose home failed and is still its home. It may have died awake.
func (p *Part) Revive(ctx context.Context, series string, doom Doom) {
	r := p.r
	r.doom = doom
	defer func() { r.doom = Doom{} }()
	_ = forAll(r.stacks, len(r.stacks), func(s *stack) error {
		if r.isHomeOn(doom.Machines, s) {
			r.record(series, s, r.visitOnce(ctx, s, r.spared(usualVisit(s)), request{due: time.Now(), mayBoot: true}))
		}
		return nil
	})
}

// spared returns v with an entry that does not fail.
func (r *run) spared(v visit) visit {
	for len(r.doom.Machines) > 0 && r.doom.takes(r.nodes[v.entry%len(r.nodes)]) {
		v.entry = rand.Int()
	}
	return v
}
