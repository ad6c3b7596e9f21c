package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewell/internal/lab/chaos/history"
)

const (
	takeoverLimit = 10 * time.Second
	// longestLull is the longest gap between requests in which a stack still counts as wanted.
	longestLull = time.Second
)

// outages returns the stretches in which clients asked a stack for its database, through
// working proxies, and no request that they sent was answered. Each runs from the first
// such request to the first answer.
func (r *run) outages(stack string) (all []history.Span) {
	const shortest = 500 * time.Millisecond
	var answered, next history.Time
	for _, c := range slices.Backward(r.byStack[stack]) {
		if c.Channel != history.Response {
			continue
		}
		if next.Sub(c.Start) > longestLull {
			answered = 0
		}
		if next = c.Start; !c.Op.UsesDB() || r.entranceFailed(c) {
			continue
		}
		if c.Acknowledged() && (answered == 0 || c.End < answered) {
			answered = c.End
		}
		if answered.Sub(c.Start) < shortest {
			continue
		}
		// The requests that one outage held are answered one by one. The longest wait stands for all.
		if outage, last := (history.Span{Start: c.Start, End: answered}), len(all)-1; last < 0 || !outage.Overlaps(all[last]) {
			all = append(all, outage)
		} else if outage.Took() > all[last].Took() {
			all[last] = outage
		}
	}
	return all
}

// quorumless returns, in order, the times when two or more of a stack's replicas may have been away.
func (r *run) quorumless(stack string) (spans []history.Span) {
	away := func(f *history.Fault) []string {
		nodes := slices.DeleteFunc(slices.Clone(f.Away()), func(node string) bool { return !r.mayHold(node, stack) })
		if f.Zone != "" {
			return nodes[:min(1, len(nodes))]
		}
		return nodes
	}
	for i, f := range r.Faults {
		now := away(f)
		if len(now) > 1 {
			spans = append(spans, f.Span)
		}
		for _, earlier := range r.Faults[:i] {
			if before := away(earlier); len(now) == 1 && len(before) == 1 && now[0] != before[0] && f.Overlaps(earlier.Span) {
				first, last := f, earlier
				if first.End > last.End {
					first, last = last, first
				}
				if first.Rebooted { // it waits for the other
					first = last
				}
				spans = append(spans, history.Span{Start: f.Start, End: first.End})
			}
		}
	}
	return spans
}

func longer(a, b history.Span) history.Span {
	if b.Took() > a.Took() {
		return b
	}
	return a
}

// checkTakeover bounds each outage. While a fault may have taken the quorum away the clock
// is stopped, and it starts afresh when that fault ends.
func checkTakeover(r *run, v *Verdict) {
	took := map[string][]time.Duration{}
	for _, stack := range r.Stacks {
		quorumless := r.quorumless(stack)
		for _, outage := range r.outages(stack) {
			cause, from, longest := "no fault", outage.Start, history.Span{}
			for _, f := range r.Faults {
				if f.Start <= outage.End && outage.Start <= f.End.Add(aftermath) {
					cause = string(f.Kind)
				}
			}
			for _, span := range quorumless {
				if span.Start <= outage.End && outage.Start <= span.End.Add(aftermath) {
					cause, from, longest = "after several nodes at once", max(from, span.End), longer(longest, history.Span{Start: from, End: span.Start})
				}
			}
			longest = longer(longest, history.Span{Start: from, End: outage.End})
			v.Cases, v.Longest = v.Cases+1, max(v.Longest, longest.Took())
			if took[cause] = append(took[cause], longest.Took()); longest.Took() > takeoverLimit {
				r.late(v, longest, longest.Took()-takeoverLimit, "%v %s: no answer for %v (%s)", outage.Start, stack, longest.Took().Round(time.Millisecond), cause)
			}
		}
	}
	var lines []string
	for _, cause := range slices.Sorted(maps.Keys(took)) {
		lines = append(lines, fmt.Sprintf("\n%28s%s: %s", "", cause, spread(took[cause])))
	}
	v.Evidence = "outages of over 0.5 s" + strings.Join(lines, "")
}
