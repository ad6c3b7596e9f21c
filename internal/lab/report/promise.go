package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// FleetShare is the series that is judged against the promise.
const FleetShare = "fleet-share"

// Tags of the wakes that its verdict gives apart.
const (
	AfterDeploy  = "after the deploy"
	AfterRenewal = "after a renewal"
	HotNode      = "hot node"
	SixAtOnce    = "six at once"
)

// At most allowedLate of judgedWakes may miss promiseMS, which shows that p99 with 95% confidence.
const (
	promiseMS                = 500
	allowedLate, judgedWakes = 6, 1200
)

// Terms say how far a report's wakes can be judged against the promise.
type Terms struct {
	// Planned is the wakes of all machines, by run. It shows that a machine's results are missing, or there twice.
	Planned map[string]int `json:"planned,omitempty"`
	// Shortened lists the flags that made a run less than the scenario.
	Shortened []string `json:"shortened,omitempty"`
	// Harder says how a run that keeps the scenario's rules asks more than its standard form.
	Harder []string `json:"harder,omitempty"`
	// Unfit has other reasons to give no verdict.
	Unfit []string `json:"unfit,omitempty"`
}

func (t *Terms) add(other Terms) {
	for run, wakes := range other.Planned {
		if t.Planned == nil {
			t.Planned = map[string]int{}
		}
		t.Planned[run] = wakes
	}
	union := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(append(a, b...)))) }
	t.Shortened, t.Harder, t.Unfit = union(t.Shortened, other.Shortened), union(t.Harder, other.Harder), union(t.Unfit, other.Unfit)
}

func countLate(samples []Sample) (late int) {
	for _, s := range samples {
		if s.countedMS() > promiseMS {
			late++
		}
	}
	return late
}

// tally leaves out a p99 that has too few wakes.
func tally(samples []Sample) string {
	sum := summarize(samples)
	text := fmt.Sprintf("%d wakes, %d miss %d ms", len(samples), countLate(samples), promiseMS)
	if len(sum.misses) > 0 {
		text += " (" + sum.missed() + ")"
	}
	if text += ", p50 " + sum.at(50) + " ms"; len(samples) >= samplesForP99 {
		text += ", p99 " + sum.at(99) + " ms"
	}
	return text + ", slowest " + sum.at(100) + " ms"
}

func (r *Report) printPromise(w io.Writer, wakes []Sample) {
	for _, tag := range []string{AfterDeploy, AfterRenewal, HotNode, SixAtOnce} {
		if some := slices.DeleteFunc(slices.Clone(wakes), func(s Sample) bool { return !slices.Contains(s.Tags, tag) }); len(some) > 0 {
			fmt.Fprintf(w, "  %s: %s\n", tag, tally(some))
		}
	}
	for _, how := range r.Terms.Harder {
		fmt.Fprintf(w, "  harder than the standard form: %s\n", how)
	}
	name := FleetShare
	if len(r.Terms.Shortened) > 0 {
		name += ", shortened (" + strings.Join(r.Terms.Shortened, " ") + ")"
	}
	fmt.Fprintf(w, "%s: %s; %s\n", name, tally(wakes), r.judge(wakes))
}

func (r *Report) judge(wakes []Sample) string {
	if wrong := r.Count(Wrong); wrong > 0 {
		return fmt.Sprintf("FAILED: %d answers were wrong", wrong)
	}
	planned, unfit := 0, slices.Clone(r.Terms.Unfit)
	for _, count := range r.Terms.Planned {
		planned += count
	}
	if len(r.Terms.Shortened) > 0 {
		unfit = append(unfit, "shortened")
	}
	if len(wakes) != planned {
		unfit = append(unfit, fmt.Sprintf("%d wakes were planned", planned))
	}
	if len(wakes) < judgedWakes {
		unfit = append(unfit, fmt.Sprintf("under %d wakes", judgedWakes))
	}
	allowed := len(wakes) * allowedLate / judgedWakes
	switch {
	case len(unfit) > 0 && len(wakes) >= judgedWakes:
		return fmt.Sprintf("at most %d may miss, but no verdict: %s", allowed, strings.Join(unfit, "; "))
	case len(unfit) > 0:
		return "no verdict: " + strings.Join(unfit, "; ")
	case countLate(wakes) > allowed:
		return fmt.Sprintf("MISSED: at most %d may miss", allowed)
	}
	return fmt.Sprintf("MET: at most %d may miss", allowed)
}
