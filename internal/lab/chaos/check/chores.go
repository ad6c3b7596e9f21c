package check

import (
	"maps"

	"tidewell/internal/lab/chaos/history"
)

// checkBackups wants a saved dump to be of one moment, no earlier than its order.
func checkBackups(r *run, v *Verdict) {
	v.Evidence = "backups that were saved, each with a row for every write before it"
	for _, o := range r.Orders {
		if o.Saved == nil {
			continue
		}
		if v.Cases++; o.Saved.Unreadable != "" || !maps.Equal(o.Saved.Counts, o.Saved.Rows) {
			v.violate("%v %s: the dump is of no one moment: %+v", o.Start, o.Target, *o.Saved)
		}
		for _, c := range r.byStack[o.Target] {
			if c.Op.UsesDB() && c.Acknowledged() && c.End < o.Start && c.Reply.Count > o.Saved.Counts[c.Key] {
				v.violate("%s, but the dump of %v has %d", describe(c), o.Start, o.Saved.Counts[c.Key])
				break
			}
		}
	}
}

// checkNames lets no former owner of a name or a domain answer there.
func checkNames(r *run, v *Verdict) {
	v.Evidence = "answers at a name or a domain that had just changed hands"
	for _, o := range r.Orders {
		for _, release := range o.Answered {
			if v.Cases++; release != o.Release {
				v.violate("%v %s: answered by release %s, not %s", o.End, o.Target, release, o.Release)
			}
		}
	}
}

// roused reports whether an order may have woken the stack, or kept it awake, within the span.
func (r *run) roused(stack string, span history.Span) bool {
	return r.ordered(history.Deploy, stack, span) || r.ordered(history.Backup, stack, span) || r.ordered(history.Command, stack, span)
}
