package sim_test

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

const (
	// What the manual gives those who are inside when their stack has to leave.
	requestGrace, guestGrace = 10 * time.Second, 30 * time.Second
	// An eviction must be rid of everyone in time to save the stack within a stop's 80 s.
	evictionDeadline = 70 * time.Second
)

// checkCacheIsKept is told of each part that starts.
func (l *plannedRun) checkCacheIsKept(node peer.ID, name app.Part, origin host.Origin) {
	if name == app.Cache && l.cacheRan.Swap(true) && l.calm && origin != host.FromImage {
		l.Failf("the cache was lost without a fault: it boots on node %d", node)
	}
}

// checkStaysAway watches a node that has handed the stack over, until the drain ends or later members have taken it back.
func (l *lifeCycleRun) checkStaysAway(drain context.Context, p *sim.Process, membersIndex uint64) {
	found, _ := p.Local.Load("runner")
	latest := &found.(*runner).latest
	for last := latest.Load(); ; {
		if members, _ := p.Groups.Members(l.id); members.Index > membersIndex && slices.Contains(members.Voters, p.ID) || drain.Err() != nil {
			return
		} else if latest.Load() != last || last != nil && last.ctx.Err() == nil {
			l.Failf("the stack runs on node %d while it is away", p.ID)
			return
		}
		wait.For(drain, 50*time.Millisecond)
	}
}

// mustEnd fails the run unless ended is called within the limit. Faults may pause a node, and keep a write from its quorum.
func (l *plannedRun) mustEnd(name string, limit time.Duration) (ended func()) {
	slack := time.Second
	if !l.calm {
		slack = 30 * time.Second
	}
	timer := time.AfterFunc(limit+slack, func() { l.Failf("a %s outlasts its deadline of %v", name, limit) })
	return func() { timer.Stop() }
}

// evictions are the stops, hand-overs and renewals that no request can cancel.
type evictions struct {
	mu  sync.Mutex
	all []*eviction
}

type eviction struct {
	home         *sim.Process
	began, ended time.Time
}

func (e *evictions) begin(p *sim.Process) (ended func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	this := &eviction{home: p, began: time.Now()}
	e.all = append(e.all, this)
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		this.ended = time.Now()
	}
}

// longest returns the age of the longest eviction that a visit has met, or 0.
func (e *evictions) longest(v visit) (age time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, met := range e.all {
		if ended := cmp.Or(met.ended, time.Now()); met.home == v.home && !ended.Before(v.began) {
			age = max(age, ended.Sub(met.began))
		}
	}
	return age
}

// visit is a request, command or deploy that has got inside a stack. The zero value has not.
type visit struct {
	run   *plannedRun
	name  string
	home  *sim.Process
	began time.Time
	grace time.Duration
}

func (l *plannedRun) begin(name string, home *sim.Process, grace time.Duration) visit {
	return visit{l, name, home, time.Now(), grace}
}

// checkHadItsGrace is called as the visit ends. A guest's grace counts from the start of the eviction.
func (v visit) checkHadItsGrace(ctx context.Context, failure error) {
	if v.run == nil || !v.run.calm || failure == nil || ctx.Err() != nil {
		return
	}
	had := time.Since(v.began)
	if v.grace == guestGrace {
		had = max(had, v.run.evictions.longest(v))
	}
	if had < v.grace {
		v.run.Failf("a %s was ended after %v of its %v: %v", v.name, had, v.grace, failure)
	}
}

// checkMadeWay is called as the visit ends.
func (v visit) checkMadeWay() {
	if age := v.run.evictions.longest(v); v.run.calm && age > evictionDeadline {
		v.run.Failf("a %s outlasts its deadline: it was inside %v after its stack had to leave", v.name, age)
	}
}
