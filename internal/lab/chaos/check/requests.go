package check

import (
	"fmt"
	"net/http"
	"time"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

const refusalLimit = 5 * time.Second

// arrivals returns all that is known to have reached a stack's app, each once.
func (r *run) arrivals(stack string) map[witness.Arrival]bool {
	all := map[witness.Arrival]bool{}
	add := func(seen ...witness.Arrival) {
		for _, a := range seen {
			all[a] = true
		}
	}
	for _, logged := range r.Arrivals {
		if logged.Stack == stack {
			add(logged.Seen...)
		}
	}
	for _, c := range r.byStack[stack] {
		if c.Reply != nil && c.Channel != history.Tunnel {
			add(c.Reply.Arrival)
		}
	}
	if audit := r.Audits[stack]; audit != nil {
		add(audit.Fired...)
	}
	return all
}

// traces counts, for each request, how often it is known to have reached the stack.
func (r *run) traces(stack string) map[int64]int {
	times := map[int64]int{}
	for a := range r.arrivals(stack) {
		if a.Due == 0 {
			times[a.ID]++
		}
	}
	for id, rows := range stored(r.Audits[stack]) {
		times[id] = max(times[id], rows)
	}
	return times
}

func checkOnce(r *run, v *Verdict) {
	unanswered := 0
	for _, stack := range r.Stacks {
		times := r.traces(stack)
		v.Cases += len(times)
		for _, c := range r.byStack[stack] {
			if times[c.ID] > 1 {
				v.violate("%s: arrived %d times", describe(c), times[c.ID])
			}
			if times[c.ID] > 0 && c.Reply == nil {
				unanswered++
			}
			delete(times, c.ID)
		}
		for id := range times {
			if r.Audits[stack] != nil { // in an unfinished record the call may still be open
				v.violate("%s got #%d, which nobody sent to it", stack, id)
			}
		}
	}
	v.Evidence = fmt.Sprintf("calls traced in the apps' logs, answers and data; %d of them never got an answer", unanswered)
}

func refused(c *history.Call) bool { return c.Status == http.StatusServiceUnavailable }

// unsent reports whether the client was told that it may send its request again. A node that has stalled says so with 504.
func unsent(c *history.Call) bool {
	return refused(c) || c.Status == http.StatusGatewayTimeout && c.RetryAfter
}

func checkRefusal(r *run, v *Verdict) {
	v.Evidence = "requests that were refused, sought in the apps' logs and data"
	for _, stack := range r.Stacks {
		times := r.traces(stack)
		for _, c := range r.byStack[stack] {
			if unsent(c) {
				if v.Cases++; times[c.ID] > 0 {
					v.violate("%s: it reached the app", describe(c))
				}
			}
		}
	}
}

func checkRefusalTime(r *run, v *Verdict) {
	excused := 0
	for _, c := range r.Calls {
		switch {
		case !unsent(c):
		case c.Took() > refusalLimit && r.entranceFailed(c):
			excused++
		default:
			v.Cases++
			if v.Longest = max(v.Longest, c.Took()); c.Took() > refusalLimit {
				r.late(v, c.Span, c.Took()-refusalLimit, "%s: too late", describe(c))
			}
		}
	}
	v.Evidence = fmt.Sprintf("refusals, the slowest in %v; %d more waited outside a paused proxy", v.Longest.Round(time.Millisecond), excused)
}

func checkOutcomes(r *run, v *Verdict) {
	excused := 0
	for _, c := range r.Calls {
		if c.Channel != history.Response {
			continue
		}
		v.Cases++
		switch {
		case c.Reply != nil && c.Reply.Arrival.ID != c.ID:
			v.violate("%s: this is the answer to #%d", describe(c), c.Reply.Arrival.ID)
		case c.Reply != nil && c.Outcome == "":
		case refused(c) && c.RetryAfter:
		case (c.Status == http.StatusBadGateway || c.Status == http.StatusGatewayTimeout) && c.Outcome == "unknown":
		case c.Error != "" && r.entranceFailed(c):
			excused++
		case c.Error != "" && c.Status != 0 && c.Outcome == "" && r.disturbed(c.Span):
			// A response that has begun can only be cut off.
		default:
			v.violate("%s: none of the three outcomes", describe(c))
		}
	}
	v.Evidence = fmt.Sprintf("requests; %d of them went to a dead or paused proxy and got nothing", excused)
}

// checkUndisturbed wants every call answered while no fault is in force, whatever sleeps and
// deploys go on. A drain may refuse requests and end sessions, as it hands a stack over.
func checkUndisturbed(r *run, v *Verdict) {
	drained := 0
	for _, c := range r.Calls {
		if r.unsettled(c.Span) {
			continue
		}
		v.Cases++
		switch {
		case c.Acknowledged() || r.metFullVolume(c) || r.metFlood(c):
		case (refused(c) || c.Channel != history.Response) && r.ordered(history.Drain, "", c.Span):
			drained++
		default:
			r.fail(v, c)
		}
	}
	v.Evidence = fmt.Sprintf("calls while no fault was in force; %d were refused or cut off during a drain", drained)
}
