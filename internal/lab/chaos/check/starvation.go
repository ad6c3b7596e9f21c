package check

import (
	"slices"
	"time"

	"tidewell/internal/lab/chaos/history"
)

// starved returns how much of a span the run's processes lost in waiting for processors or disks.
// Some task always waits, so a second counts only if they waited for half of it. A disk that the run itself has slowed does not count.
func (r *run) starved(span history.Span) (lost time.Duration) {
	for _, p := range r.Pressures {
		if !p.Overlaps(span) {
			continue
		}
		waited := p.Processors
		if !slices.ContainsFunc(r.Faults, func(f *history.Fault) bool { return f.Kind == history.SlowDisk && f.Overlaps(p.Span) }) {
			waited = max(waited, p.Disk)
		}
		if share := min(1, waited.Seconds()/p.Took().Seconds()); share >= 0.5 {
			lost += time.Duration(share * float64(min(span.End, p.End).Sub(max(span.Start, p.Start))))
		}
	}
	return lost
}

// late adds a violation that passed its limit by so much. It counts as starved if the run lost at least that in the span.
func (r *run) late(v *Verdict, span history.Span, by time.Duration, format string, args ...any) {
	lost := r.starved(span)
	if lost > 0 && lost >= by {
		v.Starved++
	}
	if len(r.Pressures) > 0 {
		format, args = format+" [starved for %v of %v]", append(args, lost.Round(time.Millisecond), span.Took().Round(time.Millisecond))
	}
	v.violate(format, args...)
}

// miss adds a violation that has no margin, such as a call that failed. It counts as starved if the run lost half of the span.
func (r *run) miss(v *Verdict, span history.Span, format string, args ...any) {
	r.late(v, span, span.Took()/2, format, args...)
}
