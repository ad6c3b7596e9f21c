package check

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewell/internal/lab/chaos/history"
)

// startUp is how long a node has until it listens again, and the client's old connections are gone.
const startUp = 2 * time.Second

// entranceFailed reports whether the node that the client called was itself dead or paused, or did not listen yet.
func (r *run) entranceFailed(c *history.Call) bool {
	return r.entranceStopped(c) || r.cameBeforeListening(c)
}

func (r *run) entranceStopped(c *history.Call) bool {
	span := history.Span{Start: c.Start.Add(-startUp), End: c.End}
	return slices.ContainsFunc(r.Faults, func(f *history.Fault) bool { return f.Stops(c.Node) && f.Overlaps(span) })
}

// cameBeforeListening reports whether the kernel refused the call for a node that was starting, and had answered nothing yet.
func (r *run) cameBeforeListening(c *history.Call) bool {
	return foundNoListener(c) && slices.ContainsFunc(r.Faults, func(f *history.Fault) bool {
		starting := f.Stops(c.Node) && f.Kind != history.Pause && f.Start <= c.Start && c.Start < f.Rejoined
		return starting && !slices.ContainsFunc(r.Calls, func(earlier *history.Call) bool {
			return f.End < earlier.Start && earlier.End <= c.Start && earlier.Status != 0 && earlier.Node == c.Node
		})
	})
}

// checkStartTime reports each call that only a slow start excuses elsewhere.
func checkStartTime(r *run, v *Verdict) {
	v.Evidence = "calls to a node that did not listen yet, each of which must have come within 2 s of its start"
	for _, c := range r.Calls {
		if !foundNoListener(c) || !r.entranceFailed(c) {
			continue
		}
		if v.Cases++; !r.entranceStopped(c) {
			r.fail(v, c)
		}
	}
}

func foundNoListener(c *history.Call) bool {
	return strings.HasSuffix(c.Error, syscall.ECONNREFUSED.Error())
}
