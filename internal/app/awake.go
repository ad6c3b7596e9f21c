package app

import (
	"slices"
	"strings"
)

// SleepAnywayAdvice ends each reason to stay awake that Release.SleepAnyway overrules.
const SleepAnywayAdvice = "deploy with --sleep-anyway to let it sleep, and that work wait"

// Those of a release's Schedulers whose jobs the node can read.
const (
	PGBoss = "pg-boss"
	RQ     = "rq"
	Celery = "celery"
)

// LoadShedders time the event loop by the clock, so they take a sleep for an overload. They are listed with the Schedulers.
const LoadShedders = "toobusy-js toobusy node-toobusy koa-toobusy overload-protection"

func shedsLoad(library string) bool { return slices.Contains(strings.Fields(LoadShedders), library) }

// Shedders returns those of the Schedulers that are LoadShedders.
func (r Release) Shedders() []string {
	return slices.DeleteFunc(slices.Clone(r.Schedulers), func(library string) bool { return !shedsLoad(library) })
}

// QueueOf returns the queue whose workers take a library's jobs.
func QueueOf(library string) string {
	if library == "django-rq" {
		return RQ
	}
	return library
}

// StoreOf returns the part in which the node reads a library's jobs, or "".
func StoreOf(library string) Part {
	switch QueueOf(library) {
	case PGBoss:
		return DB
	case RQ, Celery:
		return Cache
	}
	return ""
}

// isRead goes by the workers for the cache, which without them is neither read nor durable.
func (r Release) isRead(library string) bool {
	return StoreOf(library) == DB || StoreOf(library) == Cache && len(r.Workers) > 0
}

// ReadQueues returns the schedulers that let the app sleep while the node can tell when their jobs are due.
// While schedules are off, only workers that are on have jobs.
func (r Release) ReadQueues() []string {
	hasJobs := !r.IsOff(Scheduling) || len(r.Workers) > 0 && !r.IsOff(Working)
	return slices.DeleteFunc(slices.Clone(r.Schedulers), func(library string) bool { return !r.isRead(library) || !hasJobs })
}

// UnreadSchedulers returns those whose work the node can never foresee.
func (r Release) UnreadSchedulers() []string {
	return slices.DeleteFunc(slices.Clone(r.Schedulers), r.isRead)
}

// HasTimedWork reports whether a library has work that must not wait for a request. A fork begins with schedules off.
func (r Release) HasTimedWork() bool {
	return len(r.Schedulers) > 0 && !r.SleepAnyway && !r.IsOff(Scheduling)
}

// StaysAwake reports whether the app must run all the time, for work that the node can never foresee.
func (r Release) StaysAwake() bool {
	return r.HasTimedWork() && len(r.UnreadSchedulers()) > 0
}

// WhyAwake explains StaysAwake, or returns "".
func (r Release) WhyAwake() string {
	if !r.StaysAwake() {
		return ""
	}
	timed := slices.DeleteFunc(r.UnreadSchedulers(), shedsLoad)
	if len(timed) == 0 {
		return "it depends on " + strings.Join(r.Shedders(), " and ") + ", which would take a sleep for an overload and refuse the first visitors: turn it off, and deploy with --sleep-anyway"
	}
	return "it depends on " + strings.Join(timed, " and ") + ", whose work would not run in a sleep: " + SleepAnywayAdvice
}

// RunsUnasked reports whether the app must boot again without waiting for a request.
func (r Release) RunsUnasked() bool { return len(r.Workers) > 0 || r.HasTimedWork() }
