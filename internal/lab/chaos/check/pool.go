package check

import (
	"slices"
	"time"
)

// Brief returns the verdicts with only a few violations spelt out. The rest are empty, and still count.
func (r Report) Brief(examples int) []Verdict {
	verdicts := slices.Clone(r.Verdicts)
	for i, v := range verdicts {
		kept := make([]string, len(v.Violations))
		copy(kept[:min(examples, len(kept))], v.Violations)
		verdicts[i].Violations, verdicts[i].Evidence = kept, ""
	}
	return verdicts
}

// Pool joins the verdicts on runs that shared no stack.
func Pool(verdicts []Verdict) (pooled Report) {
	for _, promise := range promises {
		sum := Verdict{Promise: promise.name, Timed: promise.timed, Evidence: "cases"}
		for _, v := range verdicts {
			if v.Promise == sum.Promise {
				sum.Cases, sum.Longest = sum.Cases+v.Cases, max(sum.Longest, v.Longest)
				sum.Violations = append(sum.Violations, v.Violations...)
			}
		}
		if sum.Longest > 0 {
			sum.Evidence += ", the longest " + sum.Longest.Round(time.Millisecond).String()
		}
		if sum.Promise == WakeTime && withinP99(len(sum.Violations), sum.Cases) {
			sum.Violations = nil
		}
		slices.Sort(sum.Violations)
		blank := max(slices.IndexFunc(sum.Violations, func(text string) bool { return text != "" }), 0)
		sum.Violations = slices.Concat(sum.Violations[blank:], sum.Violations[:blank])
		pooled.Verdicts = append(pooled.Verdicts, sum)
	}
	return pooled
}
