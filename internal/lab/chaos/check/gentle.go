package check

import (
	"fmt"
	"slices"
	"time"

	"tidewell/internal/lab/chaos/history"
)

// metOnly returns the calls through working proxies that faults of one kind touch, and no others.
func (r *run) metOnly(kind history.Kind) []*history.Call {
	return slices.DeleteFunc(slices.Clone(r.Calls), func(c *history.Call) bool {
		return !r.disturbed(c.Span) || r.disturbed(c.Span, kind) || r.entranceFailed(c) || r.metFullVolume(c) || r.metFlood(c)
	})
}

// checkRestarts lets an orderly restart refuse a request that enters elsewhere, but not break it off within its grace.
func checkRestarts(r *run, v *Verdict) {
	refusals := 0
	for _, c := range r.metOnly(history.Restart) {
		if c.Channel != history.Response {
			continue
		}
		if v.Cases++; refused(c) {
			refusals++
		} else if !c.Acknowledged() && !r.outlastedGrace(c) {
			r.fail(v, c)
		}
	}
	v.Evidence = fmt.Sprintf("requests to other nodes during an orderly restart; %d were refused", refusals)
}

// checkDetours wants calls to go around a cut link, once its nodes have had time to notice.
func checkDetours(r *run, v *Verdict) {
	const noticed = 5 * time.Second // a silent connection is dropped after 3 s
	v.Evidence = "calls beside a cut link, outside drains"
	for _, c := range r.metOnly(history.CutLink) {
		early := slices.ContainsFunc(r.Faults, func(f *history.Fault) bool {
			return f.Kind == history.CutLink && c.Overlaps(history.Span{Start: f.Start, End: f.Start.Add(noticed)})
		})
		if early || r.ordered(history.Drain, "", c.Span) {
			continue
		}
		if v.Cases++; !c.Acknowledged() {
			r.fail(v, c)
		}
	}
}
