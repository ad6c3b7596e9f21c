package check

import (
	"slices"

	"tidewell/internal/lab/chaos/history"
)

// youngMarks is too few for the bounds on an app's points and releases to drop one.
const youngMarks = 9

// checkMarksKept lets no fault drop one of the latest marks, or a rewind's way back.
func checkMarksKept(r *run, v *Verdict) {
	v.Evidence = "marks and ways back that were sought in a later history"
	var made []*history.Step
	reported := map[uint64]bool{}
	for _, s := range r.Steps {
		if s.Made != 0 && s.Error == "" {
			made = append(made[max(0, len(made)+1-youngMarks):], s)
		}
		if s.Listed == nil || s.Error != "" {
			continue
		}
		for _, mark := range made {
			if v.Cases++; !slices.Contains(s.Listed.Points, mark.Made) && !reported[mark.Made] {
				reported[mark.Made] = true
				v.violate("%v: the history lacks point %d of %v", s.Start, mark.Made, mark.Start)
			}
		}
	}
}
