package check

import (
	"slices"

	"tidewell/internal/lab/chaos/history"
)

// checkUsage holds each two readings that no fault touches to the requests between them.
func checkUsage(r *run, v *Verdict) {
	// unrecorded allows for what the app answers beside the calls: a due time, and WebSockets that were only opened.
	const unrecorded = 5
	v.Evidence = "pairs of readings with no fault in force, whose difference must be the requests between them"
	for _, stack := range r.Stacks {
		readings := slices.DeleteFunc(slices.Clone(r.Readings), func(u *history.Reading) bool { return u.Stack != stack })
		for i := 1; i < len(readings); i++ {
			before, after := readings[i-1], readings[i]
			both := history.Span{Start: before.Start, End: after.End}
			if r.disturbed(both) {
				continue
			}
			least, most := int64(0), int64(unrecorded)
			for _, c := range r.byStack[stack] {
				if c.Channel == history.Response && c.Reply != nil && before.End < c.Start && c.End < after.Start {
					least++
				}
				if c.Overlaps(both) && (c.Channel == history.Response || c.Channel == history.WebSocket) {
					most++
				}
			}
			v.Cases++
			if counted := after.Requests - before.Requests; counted < least || counted > most {
				v.violate("%v..%v %s: %d requests were counted, of %d to %d", both.Start, both.End, stack, counted, least, most)
			} else if after.Awake < before.Awake || after.CPU < before.CPU || after.SentBytes < before.SentBytes {
				v.violate("%v..%v %s: the totals fell from %+v to %+v", both.Start, both.End, stack, before.Usage, after.Usage)
			}
		}
	}
}
