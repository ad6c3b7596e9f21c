package fleet

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewell/internal/wait"
)

const (
	healthPath = "/health"
	// A machine is silent if it leaves a check unanswered for healthTimeout.
	healthGap, healthTimeout = 500 * time.Millisecond, 3 * time.Second
)

// silences is when this machine found others silent. Faults come later than they are due, and not to all at once.
type silences struct{ since sync.Map }

func (s *silences) of(host string) time.Time {
	since, _ := s.since.Load(host)
	at, _ := since.(time.Time)
	return at
}

// first is zero while none of the hosts is silent.
func (s *silences) first(hosts []string) (first time.Time) {
	for _, host := range hosts {
		if at := s.of(host); !at.IsZero() && (first.IsZero() || at.Before(first)) {
			first = at
		}
	}
	return first
}

// checkVictims asks after them as a balancer would, from when their faults are due until each is silent.
func (p *player) checkVictims(ctx context.Context) {
	t := p.times
	wait.For(ctx, time.Until(t.peak()))
	var checks sync.WaitGroup
	for _, f := range t.faults() {
		for _, host := range f.hosts {
			checks.Go(func() {
				for answered := time.Now(); time.Since(f.start) < t.Slack; answered = time.Now() {
					if !wait.For(ctx, healthGap) {
						return
					}
					if !p.answers(ctx, host) {
						p.silent.since.Store(host, answered)
						p.record.Results.AddFigure(string(f.kind)+": a machine's last answer, after the fault was due", "s", answered.Sub(f.start).Seconds())
						return
					}
				}
				p.count(faultsUnseen, 1)
			})
		}
	}
	checks.Wait()
	p.update(func(r *Record) {
		r.FaultAt = p.silent.first(t.victims())
		if lost := p.silent.first(t.Destroy); !lost.IsZero() {
			r.RepairAt = lost.Add(t.RepairAfter)
		}
	})
}

func (p *player) answers(ctx context.Context, host string) bool {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	response, err := p.get(ctx, host, healthPath)
	return err == nil && response.Body.Close() == nil
}

func (p *player) get(ctx context.Context, host, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.recordAddr(host)+path, nil)
	if err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}

func (p *player) isVictim() bool { return slices.Contains(p.times.victims(), p.opts.Host) }
