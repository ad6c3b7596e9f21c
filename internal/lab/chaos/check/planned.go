package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// grace is how long a drain or an orderly stop waits for a visit.
const grace = 10 * time.Second

// checkPlanned lets no drain, orderly restart or prepared reboot refuse or break off a request, nor cut a
// session that was open before it and still had its grace. A stopping node answers the requests that its own proxy had taken, and cuts those sessions.
func checkPlanned(r *run, v *Verdict) {
	steps, cut := r.plannedSteps(), 0
	for _, c := range r.Calls {
		whole := history.Span{Start: cmp.Or(c.Opened, c.Start), End: c.End}
		at := slices.IndexFunc(steps, whole.Overlaps)
		if at < 0 || r.disturbed(whole, history.Restart, history.Reboot) || r.cameToStoppingNode(c.Node, whole.Start) {
			continue
		}
		v.Cases++
		switch {
		case c.Acknowledged():
			v.Longest = max(v.Longest, c.Waited())
		case r.metFullVolume(c) || r.metFlood(c) || r.outlastedGrace(c):
		case c.Channel != history.Response && (r.cameToStoppingNode(c.Node, c.End) || steps[at].Start < whole.Start.Add(arrivalTime) || steps[at].Start.Add(grace) < c.End):
			cut++
		default:
			r.fail(v, c)
		}
	}
	for _, o := range r.Orders {
		if o.Verb == history.PrepareReboot && o.Error != "" && !r.disturbed(o.Span, history.Restart, history.Reboot) {
			r.miss(v, o.Span, "%v %s %s: %.200s", o.Start, o.Verb, o.Target, o.Error)
		}
	}
	v.Evidence = fmt.Sprintf("calls during drains and orderly restarts, the slowest in %v; %d sessions were cut that had no grace left", v.Longest.Round(time.Millisecond), cut)
}

// outlastedGrace reports whether a fill was broken off by a planned step, once it had had its grace beside that.
// A fill takes as long as the disk needs. Any other request that lasts so long has hung, and is not excused.
func (r *run) outlastedGrace(c *history.Call) bool {
	return c.Op == witness.Fill && c.Reply == nil && !unsent(c) && slices.ContainsFunc(r.plannedSteps(), func(step history.Span) bool {
		return c.End <= step.End && c.End.Sub(max(c.Start, step.Start)) >= grace
	})
}

// arrivalTime is how long after its start a call may still be on its way in.
const arrivalTime = 100 * time.Millisecond

// plannedSteps returns the drains and orderly stops, in the order of their starts.
func (r *run) plannedSteps() (steps []history.Span) {
	for _, f := range r.Faults {
		if f.Kind == history.Restart || f.Kind == history.Reboot {
			steps = append(steps, history.Span{Start: f.Start, End: f.End.Add(aftermath)})
		}
	}
	for _, o := range r.Orders {
		if o.Verb == history.Drain {
			steps = append(steps, o.Span)
		}
	}
	slices.SortFunc(steps, func(a, b history.Span) int { return cmp.Compare(a.Start, b.Start) })
	return steps
}

// cameToStoppingNode reports whether a load balancer would have had the node out of its rotation.
func (r *run) cameToStoppingNode(node string, at history.Time) bool {
	return slices.ContainsFunc(r.Faults, func(f *history.Fault) bool {
		return f.Stops(node) && f.Start < at.Add(arrivalTime) && at <= cmp.Or(f.Rejoined, f.End.Add(aftermath))
	})
}

// metFlood reports whether a call was turned away from an app that had more than it could answer.
func (r *run) metFlood(c *history.Call) bool {
	return (refused(c) || c.Channel == history.WebSocket && c.Opened == 0) &&
		r.ordered(history.Flood, c.Stack, history.Span{Start: c.Start.Add(-aftermath), End: c.End})
}
