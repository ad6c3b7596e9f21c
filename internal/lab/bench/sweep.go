package bench

import (
	"context"
	"fmt"

	"tidewell/internal/lab/reference"
	"tidewell/internal/lab/report"
)

// sweepScore is the sweep scenario's headline: a wait less the same request's time awake,
// over the time that the disk needs to stream the heap.
const sweepScore = "sweep: wait beyond awake, over the heap's streaming time"

// sweepTurns is what each stack's wakes do, over and over. A sweep is rare, so the wakes before it give no hint.
var sweepTurns = []reference.Sweep{"", "", reference.Read, "", "", reference.Collect}

func sweeping(s *stack, how reference.Sweep) visit {
	v := s.data.Draw(s.dice.Rand, 0, usualFresh)
	v.Sweep = how
	return s.referenceVisit(v)
}

// sweep wakes stacks, one at a time, with a request that goes through the whole heap or collects it.
func (r *run) sweep(ctx context.Context) error {
	stacks, err := r.pool(ctx)
	if err != nil {
		return err
	}
	turn := map[*stack]int{} // one stack wakes at a time
	for _, s := range stacks {
		read := func() []visit { return []visit{sweeping(s, reference.Read)} }
		collect := func() []visit { return []visit{sweeping(s, reference.Collect)} }
		if err := r.timeAwake(ctx, s, read, collect); err != nil {
			return err
		}
	}
	r.headline("sweep")
	r.report.Score = sweepScore
	return r.takeTurns(ctx, turns{
		series: "sweep", wakes: r.Wakes, idle: r.Idle,
		draw: func(s *stack) visit {
			turn[s]++
			return sweeping(s, sweepTurns[(turn[s]-1)%len(sweepTurns)])
		},
		sort: r.scoreSweep,
	})
}

func (r *run) scoreSweep(s *stack, v visit, sample *report.Sample) (series string) {
	if v.drawn.Sweep == "" {
		return "sweep: the wakes between"
	}
	name := fmt.Sprint(s.runtime, ", ", v.drawn.Sweep)
	sample.Tags = []string{name}
	if sample.Miss == "" {
		streamMS := float64(s.size.HeapMB<<20) / r.report.Machine.ReadMBs / 1000
		times := (sample.WaitMS - sample.AwakeMS) / streamMS
		r.report.AddFigure(sweepScore, "×", times)
		r.report.AddFigure("sweep: that ratio for "+name, "×", times)
	}
	return "sweep"
}
