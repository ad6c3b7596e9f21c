package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// A p99 of fewer samples than this is marked as rough.
const samplesForP99 = 1000

func number(value float64) string {
	switch size := math.Abs(value); {
	case math.IsInf(value, 0):
		return "miss"
	case size >= 100 || value == math.Trunc(value):
		return fmt.Sprintf("%.0f", value)
	case size >= 10:
		return fmt.Sprintf("%.1f", value)
	default:
		return fmt.Sprintf("%.2f", value)
	}
}

func (s summary) at(percent int) string { return number(percentile(s.waitsMS, percent)) }

func (s summary) p99() string {
	if len(s.waitsMS) < samplesForP99 {
		return "~" + s.at(99)
	}
	return s.at(99)
}

func (s summary) missed() string {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(s.misses)) {
		kinds = append(kinds, fmt.Sprint(s.misses[kind], " ", kind))
	}
	return cmp.Or(strings.Join(kinds, ", "), "0")
}

// Print writes all results, the most important last.
func (r *Report) Print(w io.Writer) {
	for _, series := range r.Series {
		series.printPhases(w)
	}
	for _, series := range r.Series {
		if r.Headline != "" && strings.HasPrefix(series.Name, r.Headline) {
			series.printSlowest(w)
		}
	}
	if r.Machine.Cores > 0 {
		fmt.Fprintln(w, r.Machine)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(w, note)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, f := range r.Figures {
		fmt.Fprintf(table, "%s\t%s\n", f.Name, f.summary())
	}
	_ = table.Flush()
	r.PrintWaits(w)
	for _, series := range r.Series {
		r.printWhere(w, series)
	}
	r.printWorst(w)
	for _, series := range r.Series {
		if series.Name == r.Headline && series.Name == FleetShare {
			series.PrintPaths(w)
			r.printPromise(w, series.Samples)
		} else if series.Name == r.Headline && series.Name == Rolling {
			r.printRolling(w)
		} else if series.Name == r.Headline {
			series.PrintPaths(w)
			s := summarize(series.Samples)
			fmt.Fprintf(w, "\n%s: %d wakes, misses %s, p50 %s ms, p99 %s ms", series.Name, len(s.waitsMS), s.missed(), s.at(50), s.at(99))
			if r.isStorm(series) {
				fmt.Fprint(w, r.verdict(series))
			}
			fmt.Fprintln(w)
		}
	}
	for _, f := range r.Figures {
		if f.Name == r.Score || strings.HasPrefix(f.Name, r.Score+": ") {
			fmt.Fprintf(w, "%s: %s\n", f.Name, f.summary())
		}
	}
}

// PrintWaits writes the table of all series.
func (r *Report) PrintWaits(w io.Writer) {
	table, awakeHeading := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), ""
	if slices.ContainsFunc(r.Series, func(s *Series) bool { return awakeColumns(s.Samples) != "" }) {
		awakeHeading = "\tawake: p50\tmax\tp99 beyond it"
	}
	if len(r.Series) > 0 {
		fmt.Fprintf(table, "\nwait in ms (~: under %d samples)\tn\tp50\tp90\tp99\tmax\tmisses%s\n", samplesForP99, awakeHeading)
	}
	for _, series := range r.Series {
		series.printRows(table)
	}
	_ = table.Flush()
}

// summary gives the median and the range.
func (f *Figure) summary() string {
	values := slices.Sorted(slices.Values(f.Values))
	text := number(percentile(values, 50)) + " " + f.Unit
	if len(values) > 1 {
		text += fmt.Sprintf(" (%s to %s, n=%d)", number(values[0]), number(values[len(values)-1]), len(values))
	}
	return text
}

func (s *Series) printRows(w io.Writer) {
	row := func(name string, samples []Sample) {
		sum := summarize(samples)
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\t%s%s\n", name, len(samples), sum.at(50), sum.at(90), sum.p99(), sum.at(100), sum.missed(), awakeColumns(samples))
	}
	row(s.Name, s.Samples)
	tagged := map[string][]Sample{}
	for _, sample := range s.Samples {
		for _, tag := range sample.Tags {
			tagged[tag] = append(tagged[tag], sample)
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(tagged)) {
		if len(tagged[tag]) < len(s.Samples) {
			row("  "+tag, tagged[tag])
		}
	}
}

// awakeColumns sets samples beside the times of the same requests with no wake, if those are known.
func awakeColumns(samples []Sample) string {
	var awake, beyond []Sample
	for _, sample := range samples {
		if sample.AwakeMS > 0 {
			awake = append(awake, Sample{WaitMS: sample.AwakeMS})
			beyond = append(beyond, Sample{WaitMS: sample.WaitMS - sample.AwakeMS, Miss: sample.Miss})
		}
	}
	if len(awake) == 0 {
		return ""
	}
	return fmt.Sprintf("\t%s\t%s\t%s", summarize(awake).at(50), summarize(awake).at(100), summarize(beyond).p99())
}

func (s *Series) printPhases(w io.Writer) {
	phases := map[string][]float64{}
	var readMB, faults []float64
	for _, sample := range s.Samples {
		if sample.ReadMB > 0 {
			readMB, faults = append(readMB, sample.ReadMB), append(faults, float64(sample.Faults))
		}
		for name, tookMS := range sample.PhasesMS {
			phases[name] = append(phases[name], tookMS)
		}
	}
	if len(phases) == 0 {
		return
	}
	fmt.Fprintf(w, "%s, Server-Timing p50/p99 in ms:", s.Name)
	for _, name := range slices.Sorted(maps.Keys(phases)) {
		fmt.Fprintf(w, " %s %s", name, medianAndTail(phases[name]))
	}
	if len(readMB) > 0 {
		fmt.Fprintf(w, "\nuntil the answer: %s MB read, %s faults that went to the disk", medianAndTail(readMB), medianAndTail(faults))
	}
	fmt.Fprint(w, "\n\n")
}

func medianAndTail(values []float64) string {
	slices.Sort(values)
	return number(percentile(values, 50)) + "/" + number(percentile(values, 99))
}
