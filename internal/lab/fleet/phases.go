package fleet

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/report"
)

// The phases of the storm with faults.
const (
	beforeFaults = "before the faults"
	afterFaults  = "after them"
	duringRepair = "during repair"
)

// phaseOf goes by when the sample's own machine saw the faults. A wake that a fault overtook is after it.
func (r Record) phaseOf(s report.Sample) string {
	switch {
	case r.FaultAt.IsZero() || s.Span().To.Before(r.FaultAt):
		return beforeFaults
	case r.RepairAt.IsZero() || s.At.Before(r.RepairAt):
		return afterFaults
	}
	return duringRepair
}

// stealIn is the most that the host took from the machine in any phase of a storm.
func (r Record) stealIn(storm string) (most float64) {
	for _, s := range r.Strains {
		if strings.HasPrefix(s.Phase, storm) {
			most = max(most, s.Values[stealColumn])
		}
	}
	return most
}

// subsetsOf names the rows that a wake counts in, beside its storm's. They sort in the order in which they are printed.
func (r Record) subsetsOf(storm string, s report.Sample) []string {
	if s.Miss == report.Unreached {
		return []string{"1 lost with their entry"}
	}
	steal := "9 steal of 15% or more"
	if share := r.stealIn(storm); share < 5 {
		steal = "7 steal under 5%"
	} else if share < 15 {
		steal = "8 steal of 5 to 15%"
	}
	if !strings.Contains(storm, withFaults) {
		return []string{steal}
	}
	phase := r.phaseOf(s)
	rows := []string{"2 all others", steal, fmt.Sprint(3+slices.Index([]string{beforeFaults, afterFaults, duringRepair}, phase), " ", phase)}
	if phase != beforeFaults && slices.Contains(s.Tags, bench.HomeFails) {
		rows = append(rows, "6 whose home had failed")
	} else if phase != beforeFaults {
		rows = append(rows, rows[2]+", whose home lived")
	}
	return rows
}

// printPhases gives each storm's wakes by phase and by steal, and what each such set waited for.
func printPhases(w io.Writer, records map[string]Record) {
	rows := map[[2]string][]report.Sample{}
	for _, r := range records {
		for _, series := range r.Results.Series {
			for i := 0; isWakes(series) && i < len(series.Samples); i++ {
				s := series.Samples[i]
				subsets := append(r.subsetsOf(series.Name, s), "")
				s.Tags = nil
				for _, subset := range subsets {
					rows[[2]string{series.Name, subset}] = append(rows[[2]string{series.Name, subset}], s)
				}
			}
		}
	}
	var table report.Report
	for _, row := range slices.SortedFunc(maps.Keys(rows), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		name := row[0]
		if _, subset, isSubset := strings.Cut(row[1], " "); isSubset {
			name = "  " + subset
		}
		series := &report.Series{Name: name, Samples: rows[row]}
		table.Series = append(table.Series, series)
		fmt.Fprint(w, "\n", name)
		series.PrintPaths(w)
	}
	table.PrintWaits(w)
	if table.Count(report.Warm) == 0 {
		return
	}
	fmt.Fprint(w, "\nThe same, if a wake from a sleep that was not cold counts with its own wait. That flatters it.")
	for _, series := range table.Series {
		for i, s := range series.Samples {
			if s.Miss == report.Warm {
				series.Samples[i].Miss = ""
			}
		}
	}
	table.PrintWaits(w)
}
