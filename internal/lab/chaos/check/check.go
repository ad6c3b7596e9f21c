// Package check judges the record of a chaos run against each promise in
// docs/guarantees.md. It knows the product only by what clients saw.
package check

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewell/internal/lab/chaos/history"
)

// The promises, by the names that a report gives them.
const (
	Durable      = "durable"
	Linearizable = "linearizable"
	OneWriter    = "one-writer"
	Once         = "once"
	Refusal      = "refusal"
	Outcomes     = "outcomes"
	CacheOrder   = "cache-order"
	CacheKept    = "cache-kept"
	CacheDurable = "cache-durable"
	MemoryKept   = "memory-kept"
	Images       = "images"
	Releases     = "releases"
	Drains       = "drains"
	Moves        = "moves"
	FullVolumes  = "full-volumes"
	ScheduleOnce = "schedule-once"
	Backups      = "backups"
	Names        = "names"
	FileOrder    = "file-order"
	Points       = "points"
	Transactions = "transactions"
	WholeBackups = "whole-backups"
	CutVerbs     = "cut-verbs"
	MarksKept    = "marks-kept"
	Archive      = "archive"
	Usage        = "usage"
	Accounts     = "accounts"
	Suspensions  = "suspensions"
	Audit        = "audit"
	Sequences    = "sequences"

	RefusalTime  = "refusal-time"
	Takeover     = "takeover"
	Undisturbed  = "undisturbed"
	Orders       = "orders"
	Standby      = "standby"
	Sleeps       = "sleeps"
	WakeTime     = "wake-time"
	Restarts     = "restarts"
	Detours      = "detours"
	ScheduleKept = "schedule-kept"
	Planned      = "planned"
	Jobs         = "jobs"
	Ends         = "ends"
	LetGo        = "let-go"
	StartTime    = "start-time"
)

var promises = []struct {
	name  string
	timed bool
	check func(*run, *Verdict)
}{
	{Durable, false, checkDurable},
	{Linearizable, false, checkLinearizable},
	{OneWriter, false, checkOneWriter},
	{Once, false, checkOnce},
	{Refusal, false, checkRefusal},
	{Outcomes, false, checkOutcomes},
	{CacheOrder, false, checkCacheOrder},
	{CacheKept, false, checkCacheKept},
	{CacheDurable, false, checkCacheDurable},
	{MemoryKept, false, checkMemoryKept},
	{Images, false, checkImages},
	{Releases, false, checkReleases},
	{Drains, false, checkDrains},
	{Moves, false, checkMoves},
	{FullVolumes, false, checkFullVolumes},
	{ScheduleOnce, false, checkScheduleOnce},
	{Backups, false, checkBackups},
	{Names, false, checkNames},
	{FileOrder, false, checkFileOrder},
	{Points, false, checkPoints},
	{Transactions, false, checkTransactions},
	{WholeBackups, false, checkWholeBackups},
	{CutVerbs, false, checkCutVerbs},
	{MarksKept, false, checkMarksKept},
	{Archive, false, checkArchive},
	{Accounts, false, checkAccounts},
	{Suspensions, false, checkSuspensions},
	{Audit, false, checkAudit},
	{Sequences, false, checkSequences},
	{Usage, false, checkUsage},
	{RefusalTime, true, checkRefusalTime},
	{Takeover, true, checkTakeover},
	{Undisturbed, true, checkUndisturbed},
	{Orders, true, checkOrders},
	{Standby, true, checkStandby},
	{Sleeps, true, checkSleeps},
	{WakeTime, true, checkWakeTime},
	{Restarts, true, checkRestarts},
	{Detours, true, checkDetours},
	{ScheduleKept, true, checkScheduleKept},
	{Planned, true, checkPlanned},
	{Jobs, true, checkJobs},
	{Ends, true, checkEnds},
	{LetGo, true, checkLetGo},
	{StartTime, true, checkStartTime},
}

// Verdict is how one promise fared.
type Verdict struct {
	Promise string
	// Timed promises can be missed merely because the machine is overloaded.
	Timed bool
	// Cases counts the chances that the promise had to fail, and Evidence says what they were.
	Cases      int
	Evidence   string
	Violations []string
	// Starved counts the violations of a timed promise that the time which the run was starved accounts for.
	Starved int
	// Longest is the worst case of a promise that limits a time.
	Longest time.Duration
}

func (v *Verdict) violate(format string, args ...any) {
	v.Violations = append(v.Violations, fmt.Sprintf(format, args...))
}

// Report is the judgement of a run.
type Report struct {
	Figures  []string
	Verdicts []Verdict
}

// Run judges a record.
func Run(record *history.Run) Report {
	r := index(record)
	report := Report{Figures: figures(r)}
	for _, promise := range promises {
		verdict := Verdict{Promise: promise.name, Timed: promise.timed}
		promise.check(r, &verdict)
		slices.Sort(verdict.Violations)
		report.Verdicts = append(report.Verdicts, verdict)
	}
	return report
}

// Broken lists the promises with a violation.
func (r Report) Broken() (names []string) {
	for _, v := range r.Verdicts {
		if len(v.Violations) > 0 {
			names = append(names, v.Promise)
		}
	}
	return names
}

// Print writes the report, with up to examples violations of each promise.
func (r Report) Print(w io.Writer, examples int) {
	for _, figure := range r.Figures {
		fmt.Fprintln(w, figure)
	}
	fmt.Fprintln(w)
	for _, v := range r.Verdicts {
		result := "kept"
		if len(v.Violations) > 0 {
			result = fmt.Sprint("BROKEN ", len(v.Violations))
		} else if v.Cases == 0 {
			result = "untested"
		}
		fmt.Fprintf(w, "%-14s %-10s %d %s\n", v.Promise, result, v.Cases, v.Evidence)
		for _, violation := range v.Violations[:min(examples, len(v.Violations))] {
			fmt.Fprintln(w, "    "+violation)
		}
	}
}

// aftermath is how long a healed fault may still show: nodes rejoin, and a copy that was
// paused or cut off learns that it has lost its stack.
const aftermath = 10 * time.Second

// run is a record with its calls in the order of their starts.
type run struct {
	*history.Run
	byStack map[string][]*history.Call
}

func index(record *history.Run) *run {
	slices.SortFunc(record.Calls, func(a, b *history.Call) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(record.Faults, func(a, b *history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(record.Steps, func(a, b *history.Step) int { return cmp.Compare(a.Start, b.Start) })
	return &run{record, groupBy(record.Calls, func(c *history.Call) (string, bool) { return c.Stack, true })}
}

// disturbed reports whether a fault, or its aftermath, touches the span. The harmless
// kinds do not count, nor does a jump of a clock.
func (r *run) disturbed(span history.Span, harmless ...history.Kind) bool {
	span.Start = span.Start.Add(-aftermath)
	return slices.ContainsFunc(r.Faults, func(f *history.Fault) bool {
		return f.Overlaps(span) && f.Kind != history.ClockJump && !slices.Contains(harmless, f.Kind)
	})
}

// unsettled is disturbed, or that a node was still starting. How long that takes is the matter of a deadline.
func (r *run) unsettled(span history.Span) bool {
	return r.disturbed(span) || slices.ContainsFunc(r.Faults, func(f *history.Fault) bool {
		return f.Start <= span.End && span.Start <= f.Rejoined
	})
}

func (r *run) mayHold(node, stack string) bool {
	return r.Replicas[stack] == nil || slices.Contains(r.Replicas[stack], node)
}

// around returns the run without the faults that are known to have spared a stack's replicas.
func (r *run) around(stack string) *run {
	narrowed := *r.Run
	narrowed.Faults = slices.DeleteFunc(slices.Clone(r.Faults), func(f *history.Fault) bool {
		return slices.Contains(f.Spared, stack) || len(f.Nodes) > 0 && !slices.ContainsFunc(f.Nodes, func(node string) bool { return r.mayHold(node, stack) })
	})
	return &run{&narrowed, r.byStack}
}

// ordered reports whether an order with the verb touches the span. An empty target matches all.
func (r *run) ordered(verb history.Verb, target string, span history.Span) bool {
	return slices.ContainsFunc(r.Orders, func(o *history.Order) bool {
		return o.Verb == verb && (target == "" || o.Target == target) && o.Overlaps(span)
	})
}

// groupBy keeps the order of the calls, and leaves out those without a key.
func groupBy[K comparable](calls []*history.Call, key func(*history.Call) (K, bool)) map[K][]*history.Call {
	groups := map[K][]*history.Call{}
	for _, c := range calls {
		if k, ok := key(c); ok {
			groups[k] = append(groups[k], c)
		}
	}
	return groups
}

func describe(c *history.Call) string {
	text := fmt.Sprintf("%v+%v %s %s #%d via %s", c.Start, c.Took().Round(time.Millisecond), c.Stack, c.Op, c.ID, c.Node)
	if c.Channel != history.Response {
		text += fmt.Sprintf(" (%s)", c.Channel)
	}
	if c.UploadBytes > 0 {
		text += fmt.Sprintf(" (%d bytes in %v)", c.UploadBytes, c.UploadTime.Round(time.Millisecond))
	}
	if c.Lasts > 0 {
		text += fmt.Sprintf(" (of %v)", c.Lasts.Round(time.Millisecond))
	}
	switch {
	case c.Acknowledged():
		return fmt.Sprintf("%s = %d", text, c.Reply.Count)
	case c.Reply != nil:
		return fmt.Sprintf("%s: the app says %.150q", text, c.Reply.Error)
	}
	return fmt.Sprintf("%s: status %d %s %.150s", text, c.Status, c.Outcome, c.Error)
}
