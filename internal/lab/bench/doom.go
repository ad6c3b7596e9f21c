package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell/internal/lab/report"
	"tidewell/internal/user/client"
)

const (
	// balancerLag is how long clients are still sent to a dead machine.
	balancerLag = 5 * time.Second
	// doomedPatience is how long they wait there: twice the time in which a live node must refuse.
	doomedPatience = 10 * time.Second
)

// Doom is the death of some machines during a storm.
type Doom struct {
	Machines []string
	At       time.Time
	RepairAt time.Time
	Series   string // of the requests that enter at those machines
}

func (d Doom) takes(n client.Node) bool { return slices.Contains(d.Machines, n.Machine) }

func (d Doom) takesEntry(nodes []client.Node, v visit) bool {
	return d.takes(nodes[v.entry%len(nodes)])
}

func (d Doom) takesHome(nodes []client.Node, s *stack) bool {
	return slices.ContainsFunc(nodes, func(n client.Node) bool { return n.Name == s.home && d.takes(n) })
}

// visit sends one request and judges the answer. One that enters at a doomed machine is also recorded apart.
// If it is lost with that machine, a new one through another stands for it, so that every stack is woken.
func (r *run) visit(ctx context.Context, s *stack, v visit, how request) report.Sample {
	if len(r.doom.Machines) == 0 {
		return r.visitOnce(ctx, s, v, how)
	}
	if r.doom.takesEntry(r.nodes, v) && how.due.Before(r.doom.At.Add(balancerLag)) {
		patient, cancel := context.WithTimeout(ctx, doomedPatience)
		defer cancel()
		atDoomed := how
		atDoomed.entryMayDie = true
		sample := r.tagByDoom(s, r.visitOnce(patient, s, v, atDoomed))
		if r.record(r.doom.Series, s, sample); sample.Miss != report.Unreached {
			return sample
		}
		v, how.due = s.draw(rand.IntN(s.routes())), time.Now()
		how.mayBeAwake = true // by the lost one
	}
	return r.tagByDoom(s, r.visitOnce(ctx, s, r.spared(r.doom, v), how))
}

// Revive sends one request to each stack that died awake with its home, and has had none since.
func (p *Part) Revive(ctx context.Context, series string, doom Doom) {
	r := p.r
	_ = forAll(r.stacks, len(r.stacks), func(s *stack) error {
		if doom.takesHome(r.nodes, s) {
			r.record(series, s, r.visitOnce(ctx, s, r.spared(doom, usualVisit(s)), request{due: time.Now(), mayBoot: true}))
		}
		return nil
	})
}

// spared returns v with an entry that does not die.
func (r *run) spared(doom Doom, v visit) visit {
	for doom.takesEntry(r.nodes, v) {
		v.entry = rand.Int()
	}
	return v
}

func (r *run) tagByDoom(s *stack, sample report.Sample) report.Sample {
	tag := "after the kill"
	switch {
	case time.Now().Before(r.doom.At):
		tag = "before the kill"
	case r.doom.takesHome(r.nodes, s):
		tag = "its home was killed"
	case sample.At.After(r.doom.RepairAt):
		tag = "once repair was due"
	}
	sample.Tags = append(sample.Tags, tag)
	return sample
}
