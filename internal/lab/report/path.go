package report

import (
	"fmt"
	"io"
	"slices"
)

// step is a stretch of a wait's critical path.
type step struct {
	name   string
	tookMS float64
}

// path splits a wait, by the phases that the node has timed, into steps that follow each other and add up to it.
// Until the app runs that is exact. Afterwards faults of several threads overlap, so theirs are upper bounds.
func (s Sample) path() (steps []step) {
	ms, left := s.PhasesMS, s.WaitMS
	add := func(name string, tookMS float64) {
		tookMS = min(max(tookMS, 0), left)
		steps, left = append(steps, step{name, tookMS}), left-tookMS
	}
	// The claim and the rebuild begin together, and the longer one is on the path. The app is asked for once the claim is made.
	add("route", ms[Connect]+ms["held"]-ms["claim"]-ms["app"])
	calledMS := ms["app-neighbours"] + ms["app-database"]
	readyMS, rebuildMS := ms["claim"]+ms["app"]-calledMS-ms["app-timers"]-ms["app-queries"], ms["app-queue"]+ms["app-rebuild"]
	share := min(readyMS/max(rebuildMS, 1), 1)
	if ms["claim"] > rebuildMS {
		share = 0
	}
	add("queue", share*ms["app-queue"])
	add("rebuild", share*(ms["app-rebuild"]-ms["app-rebuild-pages"]))
	add("pages", share*ms["app-rebuild-pages"])
	add("claim", readyMS-share*rebuildMS)
	add("servers", calledMS)
	add("timers", ms["app-timers"]+ms["app-queries"])
	_, awaitedDB := ms["app-database"] // perhaps too briefly to show
	if _, awaitedOthers := ms["app-neighbours"]; awaitedDB || awaitedOthers {
		add("late-servers", 0)
	} else {
		add("late-servers", ms["db"]+ms["cache"])
	}
	// The timers' own faults are among the app's, and take about half of their time.
	appMS, serversMS := max(ms["app-faults"]-ms["app-timers"]/2, 0), ms["db-faults"]+ms["cache-faults"]
	fit := min(left/max(appMS+serversMS, 1), 1)
	add("app-faults", fit*appMS)
	add("server-faults", fit*serversMS)
	add("running", left)
	return steps
}

func (s Sample) hasPath() bool { return s.PhasesMS["app"] > 0 }

// meanPath leaves out the steps that round to nothing.
func meanPath(samples []Sample) (text string) {
	for i, step := range samples[0].path() {
		if tookMS := mean(samples, func(s Sample) float64 { return s.path()[i].tookMS }); tookMS >= 0.5 {
			text += fmt.Sprintf(" %s %.0f", step.name, tookMS)
		}
	}
	return text
}

// PrintPaths gives the mean path of all waits, and of the slowest.
func (s *Series) PrintPaths(w io.Writer) {
	timed := slices.DeleteFunc(slices.Clone(s.Samples), func(s Sample) bool { return !s.hasPath() })
	if len(timed) == 0 {
		return
	}
	fmt.Fprintln(w)
	for _, percent := range []int{100, 10, 1} {
		group := slowest(timed, percent)
		fmt.Fprintf(w, "path of the slowest %3d%%, %4.0f ms:%s\n", percent, mean(group, func(s Sample) float64 { return s.WaitMS }), meanPath(group))
	}
}
