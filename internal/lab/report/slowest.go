package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const (
	slowestShown = 5
	clock        = "15:04:05.000"
	// A phase that took less than this share of a wait does not explain it.
	tellingShare = 0.05
)

func slowestFirst(a, b Sample) int {
	return cmp.Or(cmp.Compare(b.countedMS(), a.countedMS()), cmp.Compare(b.WaitMS, a.WaitMS))
}

// printSlowest lists the longest waits, misses first, each with its longest phases. Phases may overlap.
func (s *Series) printSlowest(w io.Writer) {
	samples := slices.DeleteFunc(slices.Clone(s.Samples), func(s Sample) bool { return s.What == "" })
	if len(samples) == 0 {
		return
	}
	slices.SortFunc(samples, slowestFirst)
	fmt.Fprintf(w, "%s, the slowest, in ms:\n", s.Name)
	for _, sample := range samples[:min(len(samples), slowestShown)] {
		fmt.Fprintf(w, "%6s  %s %s%s\n", number(sample.WaitMS), sample.At.Format(clock), sample.What, sample.explain())
	}
	fmt.Fprintln(w)
}

func (s Sample) explain() (text string) {
	if len(s.Tags) > 0 {
		text = " (" + strings.Join(strings.Fields(strings.Join(s.Tags, ", ")), " ") + ")"
	}
	if s.Miss != "" {
		text += fmt.Sprintf(": %s: %.300s", s.Miss, s.Detail)
	}
	var parts []string
	longestFirst := func(a, b string) int { return cmp.Compare(s.PhasesMS[b], s.PhasesMS[a]) }
	for _, name := range slices.SortedFunc(maps.Keys(s.PhasesMS), longestFirst) {
		if s.PhasesMS[name] >= tellingShare*s.WaitMS {
			parts = append(parts, fmt.Sprintf("%s %.0f", name, s.PhasesMS[name]))
		}
	}
	if s.AwakeMS > 0 {
		parts = append(parts, fmt.Sprintf("awake it takes %.0f", s.AwakeMS))
	}
	if s.ReadMB > 0 {
		parts = append(parts, fmt.Sprintf("%s MB read, %d faults", number(s.ReadMB), s.Faults))
	}
	if len(parts) > 0 {
		text += "\n        " + strings.Join(parts, ", ")
	}
	if s.hasPath() {
		text += "\n        its path:" + meanPath([]Sample{s})
	}
	return text
}
