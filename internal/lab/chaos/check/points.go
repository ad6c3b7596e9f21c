package check

import (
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

// era is a time between two rewinds, with the states that the app may have had in it.
type era struct {
	history.Span
	possible []lineage
	// denied says that it began with a rewind that must not have happened.
	denied bool
	steps  []*history.Step
}

// eras overlap, each with the next, for as long as the rewind between them took.
func (r *run) eras() []*era {
	now := &era{Span: history.Span{End: math.MaxInt64}, possible: []lineage{{{}}}}
	all, points := []*era{now}, map[uint64][]lineage{}
	for _, s := range r.Steps {
		if s.Made != 0 {
			points[s.Made] = nil
			for _, l := range now.possible {
				points[s.Made] = append(points[s.Made], l.until(s.Span))
			}
		}
		if s.To == 0 {
			now.steps = append(now.steps, s)
			continue
		}
		next := &era{Span: history.Span{Start: s.Start, End: math.MaxInt64}, denied: s.Denied && !r.disturbed(s.Span)}
		from := s.Span
		if s.Error != "" { // it may yet take effect
			next.possible, from = slices.Clone(now.possible), next.Span
		}
		if !next.denied {
			for _, l := range points[s.To] {
				next.possible = append(next.possible, append(slices.Clone(l), stretch{from: from}))
			}
		}
		now.End = s.End
		now, all = next, append(all, next)
	}
	return all
}

// misfit says how a look departs from the first of the states, unless it fits any.
func (r *run) misfit(look *history.Step, possible []lineage) (how string) {
	for _, l := range slices.Backward(possible) {
		if how = l.until(look.Span).differs(look, r.Steps); how == "" {
			break
		}
	}
	return how
}

func isLook(s *history.Step) bool { return s.Seen != nil && s.Error == "" }

func isOfApp(s *history.Step) bool { return s.Fork == 0 && !s.Backup }

// checkPoints wants a point to hold all that was acknowledged before it and nothing begun after it, and a rewind
// to bring back all of one or nothing, with neither the cache nor the app's memory. A fork has one point, and its own writes.
func checkPoints(r *run, v *Verdict) {
	r.judgeLooks(v, "the fork of %v: %s", func(_ *era, s *history.Step) bool { return s.Fork != 0 && !s.Restored })
	forks := v.Cases
	v.Cases = 0
	r.judgeLooks(v, "%v, after a rewind: %s", func(e *era, s *history.Step) bool { return !e.denied && isOfApp(s) })
	v.Evidence = fmt.Sprintf("looks at all rows and files after a rewind, of which %d had been cut short; and at %d forks", r.findSurvivors(v), forks)
}

// findSurvivors reports a cache or a memory that outlives a rewind.
func (r *run) findSurvivors(v *Verdict) (failedRewinds int) {
	var abandoned, current []*history.Seen
	for _, s := range r.Steps {
		switch {
		case s.To != 0 && s.Error == "":
			abandoned, current = append(abandoned, current...), nil
		case s.To != 0:
			failedRewinds++
		case isLook(s) && isOfApp(s):
			if slices.ContainsFunc(abandoned, func(old *history.Seen) bool { return old.Filling == s.Seen.Filling || old.Boot == s.Seen.Boot }) {
				v.violate("%v: the cache or the app's memory has outlived a rewind", s.Start)
			}
			current = append(current, s.Seen)
		}
	}
	return failedRewinds
}

// judgeLooks compares the looks that are meant with the states of their era.
func (r *run) judgeLooks(v *Verdict, format string, meant func(*era, *history.Step) bool) {
	for _, e := range r.eras() {
		for _, s := range e.steps {
			if isLook(s) && meant(e, s) {
				v.Cases++
				if how := r.misfit(s, e.possible); how != "" {
					v.violate(format, s.Start, how)
				}
			}
		}
	}
}

// checkCutVerbs wants a rewind that has failed, and that the history does not show, never to happen.
func checkCutVerbs(r *run, v *Verdict) {
	v.Evidence = "looks after a rewind that was cut short with no fault in force, and that the history denied"
	r.judgeLooks(v, "%v, after a rewind that had not happened: %s", func(e *era, s *history.Step) bool { return e.denied && isOfApp(s) })
}

// checkArchive wants a restore to have all of the point that the status had called archived, or of a later one.
func checkArchive(r *run, v *Verdict) {
	v.Evidence = "apps that were restored from the archive, and read in full"
	r.judgeLooks(v, "the restore of %v: %s", func(_ *era, s *history.Step) bool { return s.Restored })
}

// checkWholeBackups wants a backup's rows and its files from the same side of any rewind.
func checkWholeBackups(r *run, v *Verdict) {
	eras, met, failed := r.eras(), 0, 0
	for _, s := range r.Steps {
		if !s.Backup {
			continue
		}
		var possible []lineage
		during := 0
		for _, e := range eras {
			if e.Overlaps(s.Span) {
				possible, during = append(possible, e.possible...), during+1
			}
		}
		if met += min(1, during-1); s.Error != "" {
			failed++
			continue
		}
		v.Cases++
		if how := r.misfit(s, possible); how != "" {
			v.violate("the backup of %v: %s", s.Start, how)
		}
	}
	v.Evidence = fmt.Sprintf("backups of the app that is rewound; %d more failed, and %d of all met a rewind", failed, met)
}
