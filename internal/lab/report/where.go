package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tidewell/internal/lab/machine"
)

// Figures and a series of fleet-share, from which the limit of a wake follows.
const (
	DiskRead    = "each machine: disk read"
	PageRead    = "each machine: 4 KiB read"
	RoundTrip   = "each machine: round trip"
	AwakeStacks = FleetShare + ": awake stacks"
)

const (
	// handlerMS is what the reference app computes for a request. Six at once wait for five more.
	handlerMS = 6
	lateShown = 40
)

// printWhere says where the time of a series' wakes goes, if their ways are known.
func (r *Report) printWhere(w io.Writer, series *Series) {
	wakes := only(series.Samples, func(s Sample) bool { return s.Way != nil })
	if len(wakes) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "\n%s: where the time goes, in ms. Steal is the wait for the host over the work.\n", series.Name)
	if series.Name == FleetShare {
		printSteps(table, wakes)
		r.printLimit(table, wakes)
		r.printUse(table, wakes)
		printGroups(table, "by the machine that ran it", wakes, func(s Sample) string { return s.Way.Node })
		printGroups(table, "by round", wakes, func(s Sample) string { return fmt.Sprintf("%2d", s.Way.Round+1) })
		printGroups(table, "by kind", wakes, kindOfWake)
	}
	printGroups(table, "by why it ran there", wakes, func(s Sample) string { return s.Way.Why })
	bySteal := func(title string, stretch func(Sample) machine.Stretch) {
		printGroups(table, "by steal "+title, wakes, func(s Sample) string { return stealBand(stretch(s)) })
	}
	bySteal("of the node that ran it, 3 s before", func(s Sample) machine.Stretch { return r.stretch(s.Way.Node, s.lead()) })
	bySteal("of that node, during the wake", func(s Sample) machine.Stretch { return r.stretch(s.Way.Node, s.Span()) })
	bySteal("of the home, 3 s before", func(s Sample) machine.Stretch { return r.stretch(s.Way.Home, s.lead()) })
	bySteal("of the entry, during the wake", func(s Sample) machine.Stretch { return r.stretch(s.Way.Entry, s.Span()) })
	r.printLate(table, wakes)
}

func only(samples []Sample, keep func(Sample) bool) []Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return !keep(s) })
}

// quickest leaves the slowest tenth out.
func quickest(samples []Sample) []Sample {
	return slices.SortedFunc(slices.Values(samples), slowestFirst)[len(samples)/10:]
}

func sortedBy(samples []Sample, of func(Sample) float64) (values []float64) {
	for _, s := range samples {
		values = append(values, of(s))
	}
	slices.Sort(values)
	return values
}

func printSteps(w io.Writer, wakes []Sample) {
	timed := only(wakes, func(s Sample) bool { return s.hasPath() && s.Miss == "" })
	if len(timed) == 0 {
		return
	}
	fmt.Fprintf(w, "\nsteps of %d wakes\tp50\tp90\tmost\tmean of the quickest 90%%\tof the slowest 1%%\n", len(timed))
	row := func(name string, of func(Sample) float64) {
		all := sortedBy(timed, of)
		fmt.Fprintf(w, "  %s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", name,
			percentile(all, 50), percentile(all, 90), percentile(all, 100), mean(quickest(timed), of), mean(slowest(timed, 1), of))
	}
	for i, step := range timed[0].path() {
		row(step.name, func(s Sample) float64 { return s.path()[i].tookMS })
	}
	row("the wake", func(s Sample) float64 { return s.WaitMS })
}

// typical returns a figure's median, or else the fallback.
func (r *Report) typical(figure string, fallback float64) float64 {
	if i := slices.IndexFunc(r.Figures, func(f *Figure) bool { return f.Name == figure }); i >= 0 {
		return percentile(slices.Sorted(slices.Values(r.Figures[i].Values)), 50)
	}
	return fallback
}

// printLimit takes the wakes' bytes and faults as needed, so a better prediction could go below it.
func (r *Report) printLimit(w io.Writer, wakes []Sample) {
	awake, readMBs := r.samples(AwakeStacks), r.typical(DiskRead, r.Machine.ReadMBs)
	if len(awake) == 0 || readMBs == 0 {
		return
	}
	tlsMS := 2 * r.typical(RoundTrip, float64(r.Machine.NetworkTrip.Microseconds())) / 1000
	faultMS := r.typical(PageRead, float64(r.Machine.PageRead.Microseconds())) / 1000
	fmt.Fprint(w, "\nmedians\tawake + TLS + bytes + faults\tlimit\tmeasured\tratio\n")
	for i, name := range []string{"one request", SixAtOnce} {
		some := only(wakes, func(s Sample) bool { return s.hasPath() && slices.Contains(s.Tags, SixAtOnce) == (name == SixAtOnce) })
		if len(some) == 0 {
			continue
		}
		median := func(of func(Sample) float64) float64 { return percentile(sortedBy(some, of), 50) }
		awakeMS := percentile(summarize(awake).waitsMS, 50) + float64(i*5*handlerMS)
		readMB, faults := median(func(s Sample) float64 { return s.ReadMB }), median(func(s Sample) float64 { return float64(s.Faults) })
		readMS, measuredMS := 1000*readMB/readMBs, median(Sample.countedMS)
		limitMS := awakeMS + tlsMS + readMS + faults*faultMS
		fmt.Fprintf(w, "  %s\t%.0f + %.0f + %.0f (%.0f MB) + %.0f (%.0f)\t%.0f\t%.0f\t%.1f\n",
			name, awakeMS, tlsMS, readMS, readMB, faults*faultMS, faults, limitMS, measuredMS, measuredMS/limitMS)
	}
}

func (r *Report) printUse(w io.Writer, wakes []Sample) {
	fmt.Fprint(w, "\nits machine, while a wake ran\tcores: computing\twaiting for the host\tfor the disk\tidle\tdisk: busy\tMB/s\tnetwork MB/s\n")
	row := func(name string, some []Sample) {
		var sum machine.Totals
		var length, coreTime time.Duration
		for _, s := range some {
			one := r.stretch(s.Way.Node, s.Span())
			sum, length, coreTime = sum.Plus(one.Totals), length+one.Length, coreTime+one.Length*time.Duration(one.Cores)
		}
		if coreTime == 0 {
			return
		}
		percent := func(d time.Duration) float64 { return 100 * d.Seconds() / coreTime.Seconds() }
		rate := func(bytes int64) string { return number(float64(bytes) / (1 << 20) / length.Seconds()) }
		fmt.Fprintf(w, "  %s\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f%%\t%s\t%s\n", name, percent(sum.Busy), percent(sum.Steal), percent(sum.IOWait),
			percent(max(coreTime-sum.Busy-sum.Steal-sum.IOWait, 0)), 100*sum.DiskBusy.Seconds()/length.Seconds(), rate(sum.DiskBytes), rate(sum.NetworkBytes))
	}
	row("the quickest 90%", quickest(wakes))
	row("the slowest 1%", slowest(wakes, 1))
}

func printGroups(w io.Writer, title string, wakes []Sample, groupOf func(Sample) string) {
	groups := map[string][]Sample{}
	for _, s := range wakes {
		name := cmp.Or(groupOf(s), "unknown")
		groups[name] = append(groups[name], s)
	}
	fmt.Fprintf(w, "\n%s\twakes\tp50\tp90\tslowest\tmiss %d ms\n", title, promiseMS)
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		sum := summarize(groups[name])
		fmt.Fprintf(w, "  %s\t%d\t%s\t%s\t%s\t%d\n", name, len(groups[name]), sum.at(50), sum.at(90), sum.at(100), countLate(groups[name]))
	}
}

func kindOfWake(s Sample) string {
	round, requests := "after a wake", "one request"
	for _, tag := range s.Tags {
		switch tag {
		case AfterDeploy, AfterRenewal:
			round = tag
		case SixAtOnce:
			requests = tag
		}
	}
	return round + ", " + requests
}

func stealBand(s machine.Stretch) string {
	if s.Length == 0 {
		return ""
	}
	from := 0.0
	for _, to := range []float64{0.1, 0.25, 0.5, 1, 2} {
		if s.StealShare() < to {
			return fmt.Sprintf("%.2f to %.2f", from, to)
		}
		from = to
	}
	return fmt.Sprintf("%.2f and more", from)
}

func (r *Report) printLate(w io.Writer, wakes []Sample) {
	late := slices.SortedFunc(slices.Values(only(wakes, func(s Sample) bool { return s.countedMS() > promiseMS })), slowestFirst)
	if len(late) == 0 {
		return
	}
	fmt.Fprint(w, "\nlate wakes\tat\tkind\tran on\twhy\tits steal before, during\tthe home's\tthe entry's\tthe other replicas'\tpath\n")
	for _, s := range late[:min(len(late), lateShown)] {
		var others []string
		for _, node := range s.Way.Replicas {
			if node != s.Way.Node && node != s.Way.Home {
				others = append(others, r.stealOf(node, s))
			}
		}
		path := string(s.Miss)
		if s.hasPath() {
			path += meanPath([]Sample{s})
		}
		fmt.Fprintf(w, "  %.0f\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", s.WaitMS, s.At.Format(clock), kindOfWake(s), s.Way.Node, s.Way.Why,
			r.stealOf(s.Way.Node, s), r.stealOf(s.Way.Home, s), r.stealOf(s.Way.Entry, s), strings.Join(others, "; "), strings.TrimSpace(path))
	}
}
