package check

import (
	"fmt"
	"slices"
	"time"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

const (
	// frozenFor is how long after a forced sleep a stack wakes for the work that it had in hand.
	frozenFor = 10 * time.Second
	// jobLeeway is for that wake, and the job's commit.
	jobLeeway = 4 * time.Second
)

// job is work that an app took on. Its span ends when it was done, or else with the record.
type job struct {
	history.Span
	call *history.Call
	done bool
}

func (r *run) jobs(stack string) (all []job) {
	audit := r.Audits[stack]
	if audit == nil || !slices.Contains(r.Working, stack) {
		return nil
	}
	for _, c := range r.byStack[stack] {
		if !c.Op.IsJob() {
			continue
		}
		j := job{Span: history.Span{Start: c.Start, End: r.Calls[len(r.Calls)-1].Start}, call: c}
		if at := slices.IndexFunc(audit.Jobs, func(done witness.Job) bool { return done.ID == c.ID }); at >= 0 {
			j.End, j.done = c.End.Add(time.Duration(audit.Jobs[at].TookNanos)), true
		}
		all = append(all, j)
	}
	return all
}

// checkJobs wants work that the app asked time for done when it is due. The work is in the app's memory, so a fault may end it.
func checkJobs(r *run, v *Verdict) {
	steps, frozen := r.plannedSteps(), 0
	for _, stack := range r.Working {
		for _, j := range r.jobs(stack) {
			due := j.call.End.Add(j.call.Lasts)
			limit := r.putOff(stack, history.Span{Start: j.Start, End: due.Add(jobLeeway)}, steps)
			if r.around(stack).disturbed(limit, history.Restart) {
				if !j.done {
					continue
				}
				limit = r.untilCalm(limit)
			}
			if !j.call.Acknowledged() {
				continue
			}
			if v.Cases++; limit.End > due.Add(jobLeeway) {
				frozen++
			}
			if j.End > limit.End && j.done {
				r.miss(v, j.Span, "%s: due at %v, and done %v later", describe(j.call), due, j.End.Sub(due).Round(time.Millisecond))
			} else if j.End > limit.End {
				r.miss(v, limit, "%s: due at %v, and never done", describe(j.call), due)
			}
		}
	}
	v.Evidence = fmt.Sprintf("jobs that held sleep off or asked for a wake; %d met a forced sleep or a fault", frozen)
}

// putOff extends a job's time for each sleep that may have been forced on it.
func (r *run) putOff(stack string, limit history.Span, steps []history.Span) history.Span {
	sleeps := slices.Clone(steps)
	for _, o := range r.Orders {
		if o.Target == stack && (o.Verb == history.Sleep || o.Verb == history.Move) {
			sleeps = append(sleeps, o.Span)
		}
	}
	return extend(limit, sleeps, frozenFor+jobLeeway)
}
