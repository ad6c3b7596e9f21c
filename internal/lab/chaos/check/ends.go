package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// checkEnds wants each request to end soon after the faults that it met, even one that a paused node had taken.
func checkEnds(r *run, v *Verdict) {
	const limit = 15 * time.Second
	v.Evidence = "requests that met a fault, each of which must end soon after it"
	for _, c := range r.Calls {
		if c.Channel != history.Response || c.Op == witness.Fill || !r.disturbed(c.Span) {
			continue
		}
		v.Cases++
		allowed := r.untilCalm(history.Span{Start: c.Start, End: c.Start.Add(c.Took() - c.Waited() + limit)})
		// A machine that has lost power or its clients does not close their connections.
		vanished := slices.ContainsFunc(r.Faults, func(f *history.Fault) bool {
			return (f.Kind == history.PowerLoss || f.Kind == history.Isolate) && f.Stops(c.Node) && f.Overlaps(c.Span)
		})
		if c.End > allowed.End && !vanished {
			r.late(v, c.Span, c.End.Sub(allowed.End), "%s", describe(c))
		}
	}
}

// untilCalm extends a span past the faults that it meets, and their aftermath.
func (r *run) untilCalm(span history.Span) history.Span {
	var faults []history.Span
	for _, f := range r.Faults {
		faults = append(faults, f.Span)
	}
	return extend(span, faults, aftermath)
}

// extend lets a span end no sooner than a while after each hindrance that it meets. It sorts those.
func extend(span history.Span, hindrances []history.Span, while time.Duration) history.Span {
	slices.SortFunc(hindrances, func(a, b history.Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, h := range hindrances {
		if h.Overlaps(span) {
			span.End = max(span.End, h.End.Add(while))
		}
	}
	return span
}

// checkLetGo wants a node to close the images of a stack that it does not run. A copy or a merge may take a while.
func checkLetGo(r *run, v *Verdict) {
	const limit = 30 * time.Second
	for _, look := range r.Looks {
		v.Cases++
		for _, held := range look.Held {
			span := history.Span{Start: held.Since, End: look.At}
			if v.Longest = max(v.Longest, span.Took()); span.Took() > limit {
				r.late(v, span, span.Took()-limit, "%v..%v %s is open", span.Start, span.End, held.Path)
			}
		}
	}
	v.Evidence = fmt.Sprintf("looks at the nodes' open files; an idle image was seen open for %v at most", v.Longest.Round(time.Millisecond))
}
