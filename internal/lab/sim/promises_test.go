package sim_test

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/host"
	"tidewell/internal/lab/sim"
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
type evictions struct{ open sync.Map }

type eviction struct {
	home  *sim.Process
	began time.Time
}

func (e *evictions) begin(p *sim.Process) (ended func()) {
	this := &eviction{p, time.Now()}
	e.open.Store(this, true)
	return func() { time.AfterFunc(50*time.Millisecond, func() { e.open.Delete(this) }) } // after those whom it has ended
}

// age is that of the oldest eviction from a process, or 0.
func (e *evictions) age(p *sim.Process) (oldest time.Duration) {
	for key := range e.open.Range {
		if open := key.(*eviction); open.home == p {
			oldest = max(oldest, time.Since(open.began))
		}
	}
	return oldest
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
		had = max(had, v.run.evictions.age(v.home))
	}
	if had < v.grace {
		v.run.Failf("a %s was ended after %v of its %v: %v", v.name, had, v.grace, failure)
	}
}

// checkMadeWay is called as the visit ends.
func (v visit) checkMadeWay() {
	if age := v.run.evictions.age(v.home); v.run.calm && age > evictionDeadline {
		v.run.Failf("a %s outlasts its deadline: it was inside %v after its stack had to leave", v.name, age)
	}
}
