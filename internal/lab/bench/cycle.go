package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/realapp"
)

// cycleScore is the cycle scenario's headline.
const cycleScore = "cycle: all CPU per wake"

// cycle counts all processor time on all nodes, round after round of a burst, the idling
// after it, and the sleeps. The count never pauses, so work that is put off lands in the next round.
func (r *run) cycle(ctx context.Context) error {
	stacks, err := r.burstCrowd(ctx, slices.Max(r.Burst))
	if err == nil {
		err = r.putAllToSleep(ctx, stacks)
	}
	if err != nil {
		return err
	}
	r.headline("cycle")
	r.report.Score = cycleScore
	idle := func(ctx context.Context, s *stack) error { return r.idle(ctx, s, r.Idle) }
	steps := []struct {
		name string
		do   func() error
	}{
		{"until the burst's last answer", func() error { return r.wakeAll(ctx, stacks, "cycle") }},
		{"from then until the sleep", func() error { return each(ctx, stacks, len(stacks), idle) }},
		{"for the sleep, its copy and its clean-up", func() error { return r.putAllToSleep(ctx, stacks) }},
	}
	last, err := r.processorTime(ctx)
	timeIsUp := r.timeIsUp()
	for wakes := 0; err == nil && wakes < r.Wakes && !timeIsUp(); wakes += len(stacks) {
		first, disk := last, r.cost()
		for _, step := range steps {
			before := last
			if err := step.do(); err != nil {
				return err
			}
			if last, err = r.processorTime(ctx); err != nil {
				return err
			}
			r.report.AddFigure("cycle: CPU "+step.name, "ms", milliseconds(last-before)/float64(len(stacks)))
		}
		r.report.AddFigure(cycleScore, "ms", milliseconds(last-first)/float64(len(stacks)))
		if len(r.local) == len(r.nodes) {
			disk = r.cost().Minus(disk)
			r.report.AddFigure("cycle: read per wake", "MB", megabytes(disk.ReadBytes)/float64(len(stacks)))
			r.report.AddFigure("cycle: written per wake", "MB", megabytes(disk.WrittenBytes)/float64(len(stacks)))
		}
	}
	return err
}

// processorTime returns what the nodes and their stacks have used. Of a cluster
// that someone else runs, that is all the work of its machines.
func (r *run) processorTime(ctx context.Context) (total time.Duration, err error) {
	if r.meter != nil {
		return r.meter.Read()
	}
	if len(r.local) > 0 {
		if total, err = machine.Busy(); err != nil {
			return 0, err
		}
	}
	for _, addr := range r.Meters {
		var busy time.Duration
		resp, err := send(ctx, newConnections, addr, addr, realapp.Request{Path: "/"})
		if err == nil {
			busy, err = time.ParseDuration(string(resp.body))
		}
		if err != nil {
			return 0, fmt.Errorf("read --meter %s: %w", addr, err)
		}
		total += busy
	}
	return total, nil
}

// ServeMeter answers a run's question of how busy this machine has been.
func ServeMeter(w http.ResponseWriter, _ *http.Request) {
	if busy, err := machine.Busy(); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	} else {
		_, _ = io.WriteString(w, busy.String())
	}
}
