package report

import (
	"fmt"
	"slices"
	"strings"
)

// Endings of the names of the series and figures that go with a storm's.
const (
	Next     = ": next requests"
	Awake    = ", awake"
	Steal    = ": steal"
	Foreign  = ": others' disk traffic"
	Traffic  = " and its traffic" // comes before those below
	CPU      = ": CPU per wake"
	NodesCPU = ": the nodes' CPU per wake"
	Read     = ": read per wake"
	Resident = ": private memory per stack"
)

// slowest returns that share of the samples, rounded up.
func slowest(samples []Sample, percent int) []Sample {
	return slices.SortedFunc(slices.Values(samples), slowestFirst)[:(len(samples)*percent+99)/100]
}

func mean[T any](items []T, of func(T) float64) (sum float64) {
	for _, item := range items {
		sum += of(item)
	}
	return sum / float64(len(items))
}

// verdict is what to judge a storm by. Counts repeat far better than times: see journal/design/paired-storms.md.
func (r *Report) verdict(storm *Series) string {
	all := summarize(storm.Samples)
	text := fmt.Sprintf("; p90 %s, slowest tenth %s, max %s", all.at(90), number(mean(slowest(storm.Samples, 10), Sample.countedMS)), all.at(100))
	for _, ending := range []string{Next, Awake} {
		if i := slices.IndexFunc(r.Series, func(s *Series) bool { return s.Name == storm.Name+ending }); i >= 0 {
			text += fmt.Sprintf(", %s p99 %s", strings.Trim(ending, ":, "), summarize(r.Series[i].Samples).at(99))
		}
	}
	count := func(name string, samples []Sample, of func(Sample) int) {
		text += fmt.Sprintf(" %s %s", name, number(mean(samples, func(s Sample) float64 { return float64(of(s)) })))
	}
	text += "; faults a wake:"
	count("disk", storm.Samples, func(s Sample) int { return s.Faults })
	longest := slices.SortedFunc(slices.Values(storm.Samples), func(a, b Sample) int { return b.Faults - a.Faults })
	count("worst-tenth", longest[:(len(longest)+9)/10], func(s Sample) int { return s.Faults })
	if slices.ContainsFunc(storm.Samples, func(s Sample) bool { return s.AllFaults > 0 }) {
		count("all", storm.Samples, func(s Sample) int { return s.AllFaults })
		count("over-2ms", storm.Samples, func(s Sample) int { return s.SlowFaults })
	}
	for _, figure := range [][2]string{
		{"; a wake: CPU", Traffic + CPU}, {", nodes'", Traffic + NodesCPU}, {", read", Traffic + Read}, {", resident", Traffic + Resident},
		{"; a storm: steal", Steal}, {", foreign disk", Foreign},
	} {
		if i := slices.IndexFunc(r.Figures, func(f *Figure) bool { return f.Name == storm.Name+figure[1] }); i >= 0 {
			text += fmt.Sprintf("%s %s %s", figure[0], number(mean(r.Figures[i].Values, func(v float64) float64 { return v })), r.Figures[i].Unit)
		}
	}
	return text
}

func (r *Report) isStorm(s *Series) bool {
	return slices.ContainsFunc(r.Series, func(other *Series) bool { return other.Name == s.Name+Next })
}
