package check

import (
	"net/http"
	"slices"
	"time"

	"tidewell/internal/lab/chaos/history"
)

// mostExcused is the most by which starvation excuses a late answer.
const mostExcused = 10 * time.Second

// starved returns how much of a span the run's processes lost in waiting for processors or disks.
// Some task always waits, so a second counts only if they waited for half of it. A disk that the run itself has slowed does not count,
// and waits for processors count only by the share of those that others took.
func (r *run) starved(span history.Span) (lost time.Duration) {
	for _, p := range r.Pressures {
		if !p.Overlaps(span) {
			continue
		}
		long := func(waited time.Duration) float64 {
			if share := min(1, waited.Seconds()/p.Took().Seconds()); share >= 0.5 {
				return share
			}
			return 0
		}
		share := 0.0
		if p.Others > 0 {
			share = long(p.Processors) * float64(p.Others) / float64(p.Others+p.Own)
		}
		if !slices.ContainsFunc(r.Faults, func(f *history.Fault) bool { return f.SlowsDisk() && f.Overlaps(p.Span) }) {
			share = max(share, long(p.Disk))
		}
		lost += time.Duration(share * float64(min(span.End, p.End).Sub(max(span.Start, p.Start))))
	}
	return lost
}

// late adds a violation that passed its limit by so much. It counts as starved if the run lost at least that in the span.
func (r *run) late(v *Verdict, span history.Span, by time.Duration, format string, args ...any) {
	lost := r.starved(span)
	if lost > 0 && lost >= by && by <= mostExcused {
		v.Starved++
	}
	if len(r.Pressures) > 0 {
		format, args = format+" [starved for %v of %v]", append(args, lost.Round(time.Millisecond), span.Took().Round(time.Millisecond))
	}
	v.violate(format, args...)
}

// miss adds a violation that has no margin. It counts as starved if the run lost half of the span.
func (r *run) miss(v *Verdict, span history.Span, format string, args ...any) {
	r.late(v, span, span.Took()/2, format, args...)
}

// fail adds a call that had to succeed. Starvation may have it refused, but never broken off.
func (r *run) fail(v *Verdict, c *history.Call) {
	if c.Status == http.StatusBadGateway {
		v.violate("%s", describe(c))
		return
	}
	r.miss(v, c.Span, "%s", describe(c))
}
