package check

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"tidewell/internal/lab/chaos/history"
)

// settled is how long after its last call a stack with the default idle time of a run has
// fallen asleep, and its images have reached the standby.
const settled = 6 * time.Second

// checkMemoryKept lets only a fault or a deploy boot an app: no sleep, drain or orderly restart may.
func checkMemoryKept(r *run, v *Verdict) {
	v.Evidence = "wakes from images after which the app had the same memory"
	for _, stack := range r.Stacks {
		for _, calls := range groupBy(r.byStack[stack], func(c *history.Call) (string, bool) {
			if !c.Acknowledged() || c.Channel == history.Tunnel {
				return "", false
			}
			return c.Reply.Release, true
		}) {
			boots := lives(calls, func(c *history.Call) (int64, bool) { return int64(c.Reply.Arrival.Boot), true })
			v.Cases += wakesWithin(calls, boots)
			r.findUnexcusedEnds(boots, v, "the app has booted", r.cutDeploys(stack), history.Restart, history.Stall)
		}
	}
}

// cutDeploys returns those that may have stopped the old version, which then boots again.
// A fault cuts a deploy off even if it takes only the node that was called, which may hold no replica.
func (r *run) cutDeploys(stack string) (spans []history.Span) {
	for _, o := range r.Orders {
		tookEntry := func(f *history.Fault) bool {
			return f.Overlaps(o.Span) && f.Kind != history.ClockJump && slices.Contains(f.Nodes, o.Via)
		}
		if o.Target == stack && (o.Cut || o.Error != "" && slices.ContainsFunc(r.Faults, tookEntry)) {
			spans = append(spans, history.Span{Start: o.Start, End: o.End.Add(arrivalTime)})
		}
	}
	return spans
}

// checkStandby wants a stack that one fault found asleep to wake from its images: from the
// standby's if its home is away, and from its own after a loss of power.
func checkStandby(r *run, v *Verdict) {
	v.Evidence = "wakes of stacks that a fault had found asleep, none of which may boot a part"
	for _, stack := range r.Stacks {
		if r.wakesUnasked(stack) {
			continue
		}
		all := visits(r.byStack[stack])
		for i := 1; i < len(all); i++ {
			before, after := all[i-1], all[i]
			if !r.faultFoundAsleep(stack, before.Span, after.Span) {
				continue
			}
			v.Cases++
			if at := slices.IndexFunc(after.calls, before.forgottenBy); at >= 0 {
				v.violate("%s: a part has booted, though the stack had been left alone since %v", describe(after.calls[at]), before.End)
			}
		}
	}
}

func (r *run) wakesUnasked(stack string) bool {
	return slices.Contains(r.Scheduled, stack) || slices.Contains(r.Working, stack)
}

// checkSleeps wants a stack that was left alone to be asleep, whatever logs were read and
// whatever moved it, and a response to say so.
func checkSleeps(r *run, v *Verdict) {
	v.Evidence = "visits after a rest with no fault in force, each of which must wake the stack"
	for _, stack := range r.Stacks {
		all := visits(r.byStack[stack])
		for i := 1; i < len(all) && !r.wakesUnasked(stack); i++ {
			first := all[i].calls[0]
			rest := history.Span{Start: all[i-1].End, End: first.End}
			if first.Channel != history.Response || !first.Acknowledged() || r.disturbed(rest) || r.roused(stack, rest) {
				continue
			}
			if v.Cases++; !slices.ContainsFunc(all[i].calls, func(c *history.Call) bool { return c.Wake != "" }) {
				r.late(v, rest, first.Start.Sub(rest.Start)-settled, "%s: no wake, though the stack had been left alone since %v", describe(first), rest.Start)
			}
		}
	}
}

// checkWakeTime holds the wakes from images with no fault in force to their limit at p99.
func checkWakeTime(r *run, v *Verdict) {
	const limit = 500 * time.Millisecond
	var took []time.Duration
	var late []*history.Call
	for _, calls := range r.byStack {
		for _, c := range wakes(calls, "image") {
			waited, exact := wakeTime(c)
			if r.disturbed(c.Span) || !exact && waited <= limit {
				continue
			}
			if took = append(took, waited); waited > limit {
				late = append(late, c)
			}
		}
	}
	v.Cases, v.Evidence = len(took), "wakes from images with no fault in force"
	if len(took) > 0 {
		v.Evidence = fmt.Sprintf("%s, %d of them over %v; %s", v.Evidence, len(late), limit, percentiles(took))
	}
	for i := 0; !withinP99(len(late), len(took)) && i < len(late); i++ {
		waited, _ := wakeTime(late[i])
		r.late(v, late[i].Span, waited-limit, "%s: %s", describe(late[i]), late[i].Timing)
	}
}

var restoreMillis = regexp.MustCompile(`;dur=([0-9.]+);desc="image"`)

// wakeTime returns how long a call waited for its wake. An upload goes on meanwhile, so it gives only a lower bound.
func wakeTime(c *history.Call) (waited time.Duration, exact bool) {
	if waited = c.Waited(); c.UploadTime == 0 {
		return waited, true
	}
	for _, part := range restoreMillis.FindAllStringSubmatch(c.Timing, -1) {
		restore, _ := time.ParseDuration(part[1] + "ms")
		waited = max(waited, restore)
	}
	return waited, false
}

func withinP99(late, all int) bool { return late <= all/100 }

// visit is a stack's calls from one long rest to the next.
type visit struct {
	history.Span
	calls []*history.Call
}

func visits(calls []*history.Call) (all []*visit) {
	var last *visit
	for _, c := range calls {
		if last == nil || c.Start.Sub(last.End) > settled {
			last = &visit{Span: c.Span}
			all = append(all, last)
		}
		last.calls, last.End = append(last.calls, c), max(last.End, c.End)
	}
	return all
}

// forgottenBy reports whether a later call's app or cache is none that this visit met.
func (v *visit) forgottenBy(later *history.Call) bool {
	if !later.Acknowledged() {
		return false
	}
	var boots, fillings []int64
	for _, c := range v.calls {
		if c.Acknowledged() && c.Channel != history.Tunnel {
			boots = append(boots, int64(c.Reply.Arrival.Boot))
		}
		if c.Acknowledged() && c.Op.UsesCache() {
			fillings = append(fillings, c.Reply.Filling)
		}
	}
	unknown := func(known []int64, life int64) bool { return len(known) > 0 && !slices.Contains(known, life) }
	return later.Channel != history.Tunnel && unknown(boots, int64(later.Reply.Arrival.Boot)) ||
		later.Op.UsesCache() && unknown(fillings, later.Reply.Filling)
}

// faultFoundAsleep reports whether just one fault touches two visits, and it began in the rest
// between them, once the stack had settled.
func (r *run) faultFoundAsleep(stack string, before, after history.Span) bool {
	both := history.Span{Start: before.Start, End: after.End}
	if r.roused(stack, both) {
		return false
	}
	faults := slices.DeleteFunc(slices.Clone(r.Faults), func(f *history.Fault) bool { return f.Kind == history.ClockJump || !f.Overlaps(both) })
	// A list of faults that someone else injected is no more exact than this.
	const leeway = time.Second
	return len(faults) == 1 && faults[0].Kind != history.Reboot && before.End.Add(settled) < faults[0].Start && faults[0].Start.Add(leeway) < after.Start
}
