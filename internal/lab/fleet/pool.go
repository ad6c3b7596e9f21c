package fleet

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/report"
)

// Names in a record that its reader relies on.
const (
	lastSleepStage = "last sleep"
	withFaults     = "with faults"
	stormFigure    = "in a storm, "

	stacksMade    = "stacks made"
	appsMade      = "apps registered"
	appsShort     = "apps still short of a replica"
	stacksDue     = "stacks to be audited through each replica"
	stacksPassed  = "stacks that passed on every replica"
	replicasWrong = "replicas that lost or doubled a write"
	appsStranded  = "apps without a quorum"
	faultsUnseen  = "times that a machine saw no fault in another's time"
)

const wakeLimitMS = 500

// pool is the records of all machines together.
type pool struct {
	results  report.Report
	stages   map[string][]Stage
	counts   map[string]int
	verdicts []check.Verdict
	troubles []string // what the stages reported

	machines, done, stacks, apps int // all but done as planned
}

func newPool(records map[string]Record) *pool {
	p := &pool{stages: map[string][]Stage{}, counts: map[string]int{}}
	for _, host := range slices.Sorted(maps.Keys(records)) {
		r := records[host]
		p.machines, p.stacks, p.apps = r.Machines, p.stacks+r.Planned.Stacks, p.apps+r.Planned.Apps
		if r.Done {
			p.done++
		}
		p.results.Add(r.Results)
		p.verdicts = append(p.verdicts, r.Verdicts...)
		for name, count := range r.Counts {
			p.counts[name] += count
		}
		for _, s := range r.Stages {
			if p.stages[s.Name] = append(p.stages[s.Name], s); s.Error != "" {
				p.troubles = append(p.troubles, fmt.Sprintf("%s, %s: %s", host, s.Name, strings.ReplaceAll(s.Error, "\n", "; ")))
			}
		}
	}
	return p
}

// Check prints what the records show, with some examples of each kind of failure. It returns what the run fell short of.
func Check(records map[string]Record, examples int, w io.Writer) error {
	p := newPool(records)
	verdicts := check.Pool(p.verdicts)
	misses := p.misses(verdicts)
	p.addWaitsOnceConnected()
	p.results.Print(w)
	fmt.Fprintf(w, "\nrecords of %d of %d machines, %d of them finished\n", len(records), p.machines, p.done)
	printSome(w, "machines with wakes over the limit in an even storm", slowMachines(records), examples)
	p.printStages(w)
	for _, name := range slices.Sorted(maps.Keys(p.counts)) {
		fmt.Fprintf(w, "%s: %d\n", name, p.counts[name])
	}
	verdicts.Print(w, examples)
	printSome(w, "stages that reported trouble", p.troubles, examples)
	for _, series := range p.results.Series {
		var lines []string
		for _, s := range series.Samples {
			if s.What != "" && (s.Miss != "" || s.Detail != "") {
				lines = append(lines, fmt.Sprintf("%s %s: %s %s", s.At.UTC().Format(time.TimeOnly), s.What, s.Miss, s.Detail))
			}
		}
		printSome(w, series.Name+", misses and cold starts", lines, examples)
	}
	printStrains(w, records, false)
	printPhases(w, records)
	if len(misses) > 0 {
		return errors.New("the run fell short:\n  " + strings.Join(misses, "\n  "))
	}
	return nil
}

// PrintMachines gives what each machine did in each phase of each storm.
func PrintMachines(records map[string]Record, w io.Writer) { printStrains(w, records, true) }

func printSome(w io.Writer, title string, lines []string, examples int) {
	if len(lines) > 0 {
		fmt.Fprintf(w, "\n%s: %d\n    %s\n", title, len(lines), strings.Join(lines[:min(examples, len(lines))], "\n    "))
	}
}

func (p *pool) printStages(w io.Writer) {
	first := func(name string) time.Time {
		return slices.MinFunc(p.stages[name], func(a, b Stage) int { return a.Began.Compare(b.Began) }).Began
	}
	for _, name := range slices.SortedFunc(maps.Keys(p.stages), func(a, b string) int { return first(a).Compare(first(b)) }) {
		var took, ended []float64
		for _, s := range p.stages[name] {
			took, ended = append(took, s.Ended.Sub(s.Began).Seconds()), append(ended, s.Ended.Sub(first(name)).Seconds())
		}
		each := spreadOf(took)
		fmt.Fprintf(w, "%s: median %.1f s, longest %.1f s, and %.1f s from the first machine's start to the last one's end (%d machines)\n",
			name, each.Median, each.Max, spreadOf(ended).Max, len(took))
	}
}

// slowMachines describes those that had late wakes, the worst first. A tail often belongs to a few.
func slowMachines(records map[string]Record) (lines []string) {
	for host, r := range records {
		late := 0
		for _, series := range r.Results.Series {
			for i := 0; isWakes(series) && isEven(series) && i < len(series.Samples); i++ {
				if series.Samples[i].WaitMS > wakeLimitMS {
					late++
				}
			}
		}
		if late > 0 {
			lines = append(lines, fmt.Sprintf("%3d on %s, with a steal of up to %.0f%%", late, host, r.stealIn(stormSeries)))
		}
	}
	slices.Sort(lines)
	slices.Reverse(lines)
	return lines
}

func isEven(s *report.Series) bool {
	return strings.HasPrefix(s.Name, stormSeries) && !strings.Contains(s.Name, "sharp")
}

func isWakes(s *report.Series) bool {
	return strings.HasPrefix(s.Name, stormSeries) && !strings.Contains(s.Name, ":")
}

// addWaitsOnceConnected gives each storm again, less the one hop of the network that the client can time.
func (p *pool) addWaitsOnceConnected() {
	for _, series := range p.results.Series {
		for i := 0; isWakes(series) && i < len(series.Samples); i++ {
			s := series.Samples[i]
			p.results.AddSamples("once connected, "+series.Name, report.Sample{WaitMS: s.WaitMS - s.PhasesMS[report.Connect], Miss: s.Miss})
		}
	}
}

// misses lists where the run did less than was planned or promised. The sharp storm may be slow, but not wrong.
func (p *pool) misses(verdicts check.Report) (all []string) {
	want := func(what string, got, wanted int) {
		if got != wanted {
			all = append(all, fmt.Sprintf("%s: %d, not %d", what, got, wanted))
		}
	}
	want("machines that finished", p.done, p.machines)
	want("stages that reported trouble", len(p.troubles), 0)
	want(stacksMade, p.counts[stacksMade], p.stacks)
	want(appsMade, p.counts[appsMade], p.apps)
	want(appsShort, p.counts[appsShort], 0)
	want(faultsUnseen, p.counts[faultsUnseen], 0)
	want(appsStranded, p.counts[appsStranded], 0)
	want("wrong answers", p.results.Count(report.Wrong), 0)
	answered := 0
	for _, series := range p.results.Series {
		p99, misses := series.P99()
		if series.Name == auditSeries {
			answered = len(series.Samples) - misses
		}
		if !isEven(series) {
			continue
		}
		if !isWakes(series) { // what ran on a machine that failed must fail or boot
			misses = len(slices.DeleteFunc(slices.Clone(series.Samples), func(s report.Sample) bool {
				return s.Miss == "" || s.Miss == report.Unreached || slices.Contains(s.Tags, bench.HomeFails)
			}))
		}
		want(series.Name+": misses", misses, 0)
		if isWakes(series) {
			if want(series.Name+": wakes", len(series.Samples), p.stacks); p99 > wakeLimitMS {
				all = append(all, fmt.Sprintf("%s: p99 is %.0f ms, over %d", series.Name, p99, wakeLimitMS))
			}
		}
	}
	want("stacks that passed the audit", answered, p.counts[stacksMade])
	want(replicasWrong, p.counts[replicasWrong], 0)
	want(stacksPassed, p.counts[stacksPassed], max(p.counts[stacksDue], p.counts[stacksMade]))
	if broken := verdicts.Broken(); len(broken) > 0 {
		all = append(all, "broken under load: "+strings.Join(broken, ", "))
	}
	return all
}
