package chaos_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/known"
	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// bugsOfStarvation names the open bug by which a starved machine breaks a promise.
var bugsOfStarvation = map[string]string{
	check.RefusalTime: "late-refusals",
	check.Takeover:    "slow-takeover",
	check.Sleeps:      "starved-node-sleeps-late",
	check.Detours:     "stalled-disk-looks-like-overload",
	check.Planned:     "starved-hand-over-refuses",
	check.Ends:        "unanswered-in-chaos",
}

// judge fails the test on any violation that is not an open bug's.
func judge(t known.Test, v check.Verdict) {
	t.Helper()
	bug := ""
	if v.Promise == check.WakeTime {
		bug = "wake-target-missed" // which takes no starvation
	} else if v.Starved == len(v.Violations) {
		bug = bugsOfStarvation[v.Promise]
	}
	if bug == "" || len(v.Violations) == 0 {
		assert.Empty(t, v.Violations, v.Promise)
	} else {
		known.Bug(t, bug, func(t known.T) { assert.Empty(t, v.Violations, v.Promise) })
	}
}

type failures struct{ text string }

func (*failures) Helper()                             {}
func (*failures) Logf(string, ...any)                 {}
func (f *failures) Errorf(format string, args ...any) { f.text += fmt.Sprintf(format, args...) }

func TestAPlantedMissFailsUnlessItIsAnOpenBugs(t *testing.T) {
	at := func(from, to float64) history.Span {
		return history.Span{Start: history.Time(from * 1e6), End: history.Time(to * 1e6)}
	}
	refusal := func(span history.Span) *history.Call {
		return &history.Call{Span: span, Stack: "shop", Request: witness.Request{Op: witness.Read}, Status: 503, Outcome: "refused", RetryAfter: true}
	}
	outage := []*history.Call{{Span: at(13, 13.1), Stack: "shop", Request: witness.Request{Op: witness.Read}, Status: 200, Reply: &witness.Reply{}}}
	for second := 1.0; second < 13; second += 0.5 {
		outage = append(outage, refusal(at(second, second+0.1)))
	}
	for promise, calls := range map[string][]*history.Call{
		check.RefusalTime: {refusal(at(1, 7))},
		check.Takeover:    outage,
		check.Outcomes:    {{Span: at(1, 46), Stack: "shop", Error: "no answer"}},
	} {
		for _, waited := range []time.Duration{100 * time.Millisecond, 900 * time.Millisecond} {
			record := &history.Run{Calls: calls, Pressures: []*history.Pressure{{Span: at(2, 3), Processors: waited}}}
			record.Stacks = []string{"shop"}
			var got failures
			for _, v := range check.Run(record).Verdicts {
				if v.Promise == promise {
					judge(&got, v)
				}
			}
			isExpected := waited > time.Second/2 && promise != check.Outcomes
			assert.Equal(t, isExpected, got.text == "", "%s, with %v of a second spent waiting", promise, waited)
		}
	}
}
