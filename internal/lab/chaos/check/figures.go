package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewell/internal/lab/chaos/history"
)

// figures says what a run consisted of.
func figures(r *run) []string {
	if len(r.Calls) == 0 {
		return []string{"no calls"}
	}
	requests, others, orders, faults := tally{}, tally{}, tally{}, tally{}
	for _, c := range r.Calls {
		switch {
		case c.Channel != history.Response && c.Acknowledged():
			others[string(c.Channel)]++
		case c.Channel != history.Response:
			others[string(c.Channel)+" failed"]++
		case c.Error != "":
			requests["no response"]++
		default:
			requests[fmt.Sprint(c.Status)]++
		}
	}
	for _, o := range r.Orders {
		if o.Error == "" {
			orders[string(o.Verb)]++
		} else {
			orders[string(o.Verb)+" failed"]++
		}
	}
	for _, f := range r.Faults {
		if len(f.Away()) > 1 {
			faults[fmt.Sprint(f.Kind, " of ", len(f.Nodes))]++
		} else {
			faults[string(f.Kind)]++
		}
	}
	first, last := r.Calls[0].Start, r.Calls[len(r.Calls)-1].Start
	lines := []string{
		fmt.Sprintf("seed %d, %d stacks, %v of load from %v UTC", r.Seed, len(r.Stacks), last.Sub(first).Round(time.Second), first),
		"requests: " + requests.String(), "other calls: " + others.String(), "orders: " + orders.String(), "faults: " + faults.String(),
	}
	for _, kind := range []string{"image", "cold"} {
		var took []time.Duration
		for _, calls := range r.byStack {
			for _, c := range wakes(calls, kind) {
				if waited, exact := wakeTime(c); exact && !r.entranceFailed(c) {
					took = append(took, waited)
				}
			}
		}
		lines = append(lines, fmt.Sprintf("%s wakes: %s", kind, spread(took)))
	}
	return lines
}

type tally map[string]int

func (t tally) String() string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(t)) {
		items = append(items, fmt.Sprintf("%s ×%d", name, t[name]))
	}
	return strings.Join(items, ", ")
}

func spread(took []time.Duration) string {
	if len(took) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d, %s", len(took), percentiles(took))
}

func percentiles(took []time.Duration) string {
	slices.Sort(took)
	at := func(percent int) time.Duration { return took[(len(took)*percent+99)/100-1].Round(time.Millisecond) }
	return fmt.Sprintf("p50 %v, p99 %v, longest %v", at(50), at(99), at(100))
}

// Timeline lists the faults, outages, drains and failed deploys, for finding a violation's cause.
func Timeline(record *history.Run) (lines []string) {
	for _, f := range record.Faults {
		lines = append(lines, fmt.Sprintf("%v..%v %s %v %s", f.Start, f.End, f.Kind, f.Nodes, f.Note))
	}
	for _, o := range record.Orders {
		if o.Verb == history.Drain || o.Error != "" && o.Verb != history.Sleep {
			lines = append(lines, fmt.Sprintf("%v..%v   %s %s %.160s", o.Start, o.End, o.Verb, o.Target, o.Error))
		}
	}
	r := index(record)
	for _, stack := range r.Stacks {
		for _, outage := range r.outages(stack) {
			line := fmt.Sprintf("%v..%v     %s waits %v", outage.Start, outage.End, stack, outage.Took().Round(time.Millisecond))
			if !r.disturbed(outage) {
				line += " with no fault in force"
			}
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return lines
}
