package app

import "strings"

// SleepAnywayAdvice ends each reason to stay awake that Release.SleepAnyway overrules.
const SleepAnywayAdvice = "deploy with --sleep-anyway to let it sleep, and that work wait"

// StaysAwake reports whether the app must run all the time, for work that the node cannot foresee. A fork begins with schedules off.
func (r Release) StaysAwake() bool {
	return len(r.Schedulers) > 0 && !r.SleepAnyway && !r.IsOff(Scheduling)
}

// WhyAwake explains StaysAwake, or returns "".
func (r Release) WhyAwake() string {
	if !r.StaysAwake() {
		return ""
	}
	return "it depends on " + strings.Join(r.Schedulers, " and ") + ", whose work would not run in a sleep: " + SleepAnywayAdvice
}

// RunsUnasked reports whether the app must boot again without waiting for a request.
func (r Release) RunsUnasked() bool { return len(r.Workers) > 0 || r.StaysAwake() }
