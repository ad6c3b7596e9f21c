package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

const (
	logLines    = 10000
	logInterval = 8 * time.Second
)

// followLog copies the app's log into the record before the node drops its older lines.
func (d *driver) followLog(ctx context.Context, random *rand.Rand, s *stack) {
	repeat(ctx, random, logInterval, func(ctx context.Context) { d.copyLog(ctx, Pick(random, d.nodes), s) })
}

func (d *driver) copyLog(ctx context.Context, via *entrance, s *stack) {
	fresh := history.Arrivals{Stack: s.name}
	// What a failure leaves out comes with the next copy.
	_ = via.api.Logs(ctx, s.name, logLines, false, func(line client.LogLine) {
		if arrival, ok := witness.ParseArrival(line.Text); ok && !s.logged[arrival] {
			s.logged[arrival] = true
			fresh.Seen = append(fresh.Seen, arrival)
		}
	})
	d.record.Add(history.Entry{Arrivals: &fresh})
}

// auditAll records what each stack holds, once the load is over and the faults are healed.
func (d *driver) auditAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, d.opts.AuditWait)
	defer cancel()
	failures := make(chan error)
	for _, s := range d.stacks {
		go func() { failures <- d.audit(ctx, s) }()
	}
	var err error
	for range d.stacks {
		err = errors.Join(err, <-failures)
	}
	return err
}

func (d *driver) audit(ctx context.Context, s *stack) error {
	// The audit's own wake would not show that images were lost in the last rest.
	first := d.nodes[s.rank%len(d.nodes)]
	d.send(first, d.newCall(s, first, witness.CacheRead))
	for try := 0; ; try++ {
		via, audit := d.nodes[try%len(d.nodes)], history.Audit{Stack: s.name}
		err := d.fetch(ctx, via, s.name, witness.LastAuditPath, nil, &audit.Contents)
		if err == nil {
			d.record.Add(history.Entry{Audit: &audit})
			d.copyLog(ctx, via, s)
			return nil
		}
		if !wait.For(ctx, time.Second) {
			return fmt.Errorf("audit %s: %w", s.name, err)
		}
	}
}
