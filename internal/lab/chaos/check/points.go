package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidewell/internal/lab/chaos/history"
)

// stretch is a time whose writes a state holds. Each of its ends is somewhere within a span.
type stretch struct{ from, to history.Span }

// lineage is all the stretches of one state. The present's last one is open.
type lineage []stretch

func (l lineage) until(end history.Span) lineage {
	l = slices.Clone(l)
	l[len(l)-1].to = end
	return l
}

// admits reports whether the state must hold a write, and whether it may.
func (l lineage) admits(w *history.Step) (must, may bool) {
	for _, s := range l {
		must = must || w.Error == "" && w.Start > s.from.End && w.End < s.to.Start
		may = may || (w.Error != "" || w.End >= s.from.Start) && w.Start <= s.to.End
	}
	return must, may
}

// differs says how what was seen departs from the state, if it does.
func (l lineage) differs(look *history.Step, steps []*history.Step) string {
	seen := look.Seen
	has := map[int64]bool{}
	for _, row := range seen.Rows {
		has[row.ID] = !row.Damaged
	}
	for _, id := range seen.Appended {
		has[id] = true
	}
	for _, w := range steps {
		must, may := l.admits(w)
		if w.Fork != 0 {
			must, may = w.Fork == look.Fork && w.Error == "", w.Fork == look.Fork
		}
		if w.Write.ID != 0 && must && !has[w.Write.ID] {
			return fmt.Sprintf("it lacks %s #%d of %v", w.Write.Op, w.Write.ID, w.Start)
		} else if !may && has[w.Write.ID] {
			return fmt.Sprintf("it has %s #%d of %v", w.Write.Op, w.Write.ID, w.Start)
		}
	}
	return seen.Unsound
}

// checkPoints wants a point to hold all that was acknowledged before it and nothing begun after it, and a rewind
// to bring back all of one or nothing, with neither the cache nor the app's memory. A fork has one point, and its own writes.
func checkPoints(r *run, v *Verdict) {
	slices.SortStableFunc(r.Steps, func(a, b *history.Step) int { return cmp.Compare(a.Start, b.Start) })
	points, possible := map[uint64]lineage{}, []lineage{{{}}}
	var abandoned, current []*history.Seen
	failed, forks := 0, 0
	for _, s := range r.Steps {
		if s.Made != 0 {
			points[s.Made] = possible[0].until(s.Span)
		}
		switch {
		case s.Fork != 0 && s.Seen != nil:
			forks++
			if !slices.ContainsFunc(possible, func(l lineage) bool { return l.until(s.Span).differs(s, r.Steps) == "" }) {
				v.violate("the fork of %v: %s", s.Start, possible[0].until(s.Span).differs(s, r.Steps))
			}
		case s.To != 0 && s.Error == "":
			possible = []lineage{append(slices.Clone(points[s.To]), stretch{from: s.Span})}
			abandoned, current = append(abandoned, current...), nil
		case s.To != 0: // it may yet take effect
			failed++
			possible = append(possible, append(slices.Clone(points[s.To]), stretch{from: history.Span{Start: s.Start, End: math.MaxInt64}}))
		case s.Seen != nil && s.Error == "":
			if v.Cases++; !slices.ContainsFunc(possible, func(l lineage) bool { return l.until(s.Span).differs(s, r.Steps) == "" }) {
				v.violate("%v, after a rewind: %s", s.Start, possible[0].until(s.Span).differs(s, r.Steps))
			}
			if slices.ContainsFunc(abandoned, func(old *history.Seen) bool { return old.Filling == s.Seen.Filling || old.Boot == s.Seen.Boot }) {
				v.violate("%v: the cache or the app's memory has outlived a rewind", s.Start)
			}
			current = append(current, s.Seen)
		}
	}
	v.Evidence = fmt.Sprintf("looks at all rows and files after a rewind, of which %d had been cut short; and at %d forks", failed, forks)
}
