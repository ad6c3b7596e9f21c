package check

import (
	"cmp"
	"fmt"
	"time"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// checkImages finds an image that ran twice, or came back with other memory.
func checkImages(r *run, v *Verdict) {
	v.Evidence = "serial numbers from the apps' memory, none of which may repeat"
	for _, stack := range r.Stacks {
		taken := map[witness.Arrival]int64{}
		for a := range r.arrivals(stack) {
			place := witness.Arrival{Boot: a.Boot, Serial: a.Serial}
			if other, repeated := taken[place]; repeated {
				v.violate("%s: boot %x gave serial %d to both #%d and #%d", stack, a.Boot, a.Serial, min(other, a.ID), max(other, a.ID))
			}
			taken[place] = a.ID
		}
		v.Cases += len(taken)
	}
	for _, c := range r.Calls {
		if c.Reply != nil && c.Reply.Damage != "" {
			v.violate("%s: %s", describe(c), c.Reply.Damage)
		}
	}
}

// checkReleases lets no release answer once a later deploy has returned.
func checkReleases(r *run, v *Verdict) {
	v.Evidence = "deploys that returned, after which no earlier release may answer"
	replacedAt := map[string]history.Time{}
	for _, later := range r.Orders {
		if later.Verb != history.Deploy || later.Error != "" {
			continue
		}
		v.Cases++
		for _, earlier := range r.Orders {
			// A deploy that reported a failure may still be on its way.
			if earlier.Verb == history.Deploy && earlier.Error == "" && earlier.Target == later.Target && earlier.End < later.Start {
				if at, known := replacedAt[earlier.Release]; !known || later.End < at {
					replacedAt[earlier.Release] = later.End
				}
			}
		}
	}
	for _, c := range r.Calls {
		if c.Reply == nil {
			continue
		}
		at, replaced := replacedAt[c.Reply.Release]
		var grace time.Duration
		if c.Channel == history.WebSocket && cmp.Or(c.Opened, c.Start) <= at {
			grace = 30 * time.Second // the old version's time to finish what it has begun
		}
		if replaced && at.Add(grace) < c.Start {
			v.violate("%s: from release %s, which was replaced at %v", describe(c), c.Reply.Release, at)
		}
	}
}

func checkDrains(r *run, v *Verdict) {
	v.Evidence = "drains that returned, after which the node may hold nothing"
	for _, o := range r.Orders {
		if o.Verb != history.Drain || o.Error != "" {
			continue
		}
		// Without a quorum, a stack's status may be out of date.
		if v.Cases++; len(o.Left) > 0 && !r.disturbed(history.Span{Start: o.End, End: o.End}) {
			v.violate("%v: %s still holds %v", o.End, o.Target, o.Left)
		}
	}
}

// checkOrders wants each order to succeed while no fault is in force.
func checkOrders(r *run, v *Verdict) {
	v.Evidence = "orders, other than sleeps and moves, while no fault was in force"
	for _, o := range r.Orders {
		if o.Verb == history.Sleep || o.Verb == history.Move || o.Cut || r.unsettled(o.Span) {
			continue // a request may cancel a sleep, and so a move
		}
		if v.Cases++; o.Error != "" {
			r.miss(v, o.Span, "%v..%v %s %s: %.200s", o.Start, o.End, o.Verb, o.Target, o.Error)
		}
	}
}

// firings counts the calls that a stack got for each due time.
func (r *run) firings(stack string) map[history.Time]int {
	times := map[history.Time]int{}
	for a := range r.arrivals(stack) {
		if a.Due != 0 {
			times[history.Time(time.Unix(a.Due, 0).UnixMicro())]++
		}
	}
	return times
}

func checkScheduleOnce(r *run, v *Verdict) {
	v.Evidence = "due times that were called"
	for _, stack := range r.Stacks {
		for due, times := range r.firings(stack) {
			if v.Cases++; times > 1 {
				v.violate("%v %s: called %d times", due, stack, times)
			}
		}
	}
}

// checkScheduleKept wants every due time called, unless a fault struck about then.
func checkScheduleKept(r *run, v *Verdict) {
	const leeway = 10 * time.Second
	missed := 0
	for _, stack := range r.Scheduled {
		calls, times := r.byStack[stack], r.firings(stack)
		if len(calls) == 0 || r.Audits[stack] == nil {
			continue
		}
		first := calls[0].Start.Add(time.Minute)
		first -= first % history.Time(time.Minute.Microseconds())
		for due := first; due.Add(leeway) < calls[len(calls)-1].Start; due = due.Add(time.Minute) {
			if v.Cases++; times[due] > 0 {
				continue
			}
			span := history.Span{Start: due, End: due.Add(leeway)}
			if missed++; !r.disturbed(span) {
				r.miss(v, span, "%v %s: never called", due, stack)
			}
		}
	}
	v.Evidence = fmt.Sprintf("due times; %d were missed", missed)
}
