package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell/internal/lab/chaos/history"
)

// cannotRun is in the one refusal that another platform excuses.
const cannotRun = "cannot run there"

// checkMoves wants a move to succeed, and to leave the stack where it was sent, unless something
// else wanted the stack meanwhile. The other checks hold a move to all that a sleep must keep.
func checkMoves(r *run, v *Verdict) {
	returned := 0
	for _, o := range r.Orders {
		if o.Verb != history.Move {
			continue
		}
		if o.Error == "" {
			returned++
		}
		if r.disturbed(o.Span) || r.contested(o) || o.Unlike && strings.Contains(o.Error, cannotRun) {
			continue
		}
		if v.Cases++; o.Error != "" {
			v.violate("%v..%v %s to %s: %.200s", o.Start, o.End, o.Target, o.To, o.Error)
		} else if o.Home != o.To {
			v.violate("%v..%v %s to %s: its home is %q", o.Start, o.End, o.Target, o.To, o.Home)
		}
	}
	v.Evidence = fmt.Sprintf("moves that nothing got in the way of; %d succeeded in all", returned)
}

// contested reports whether a call, a due time, a job, a drain or another order for the stack met the move.
func (r *run) contested(move *history.Order) bool {
	const lingering = time.Second // a session or a scheduled call outlasts what the record shows of it
	span := history.Span{Start: move.Start.Add(-lingering), End: move.End}
	minute := history.Time(time.Minute.Microseconds())
	return slices.Contains(r.Scheduled, move.Target) && span.Start/minute != span.End/minute ||
		slices.ContainsFunc(r.jobs(move.Target), func(j job) bool { return j.Overlaps(span) }) ||
		slices.ContainsFunc(r.byStack[move.Target], func(c *history.Call) bool { return c.Overlaps(span) }) ||
		slices.ContainsFunc(r.Orders, func(o *history.Order) bool {
			return o != move && (o.Target == move.Target || o.Verb == history.Drain) && o.Overlaps(move.Span)
		})
}
