package chaos_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/known"
	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// bugsOfStarvation names the open bug by which a starved run breaks a promise, by no more than the time that it lost.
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
	// starved gives the seconds from 2 on, in each of which the run waited so long for processors.
	starved := func(seconds int, waited time.Duration) (all []*history.Pressure) {
		for i := range seconds {
			all = append(all, &history.Pressure{Span: at(float64(2+i), float64(3+i)), Processors: waited, Others: time.Second})
		}
		return all
	}
	const little, most = 400 * time.Millisecond, 900 * time.Millisecond
	late, unanswered := []*history.Call{refusal(at(1, 7))}, []*history.Call{{Span: at(1, 46), Stack: "shop", Error: "no answer"}}
	byItself := func(all []*history.Pressure, own, others time.Duration) []*history.Pressure {
		for _, p := range all {
			p.Own, p.Others = own, others
		}
		return all
	}
	veryLate := []*history.Call{refusal(at(1, 17))}
	brokenOff := []*history.Call{{Span: at(2, 2.1), Stack: "shop", Request: witness.Request{Op: witness.Read}, Status: 502, Outcome: "unknown"}}
	behindDisk := []*history.Pressure{{Span: at(2, 3), Disk: most}, {Span: at(3, 4), Disk: most}}
	slowDisk := []*history.Fault{{Span: at(1, 5), Kind: history.SlowDisk, Nodes: []string{"n1"}}}
	restart := []*history.Fault{{Span: at(0, 9), Kind: history.Restart, Nodes: []string{"n1"}}}
	for name, c := range map[string]struct {
		promise    string
		record     history.Run
		isExpected bool
	}{
		"a refusal 1 s late on a machine that is merely busy": {check.RefusalTime, history.Run{Calls: late, Pressures: starved(5, little)}, false},
		"the same, with 0.9 s lost":                           {check.RefusalTime, history.Run{Calls: late, Pressures: starved(1, most)}, false},
		"the same, with 1.8 s lost":                           {check.RefusalTime, history.Run{Calls: late, Pressures: starved(2, most)}, true},
		"the same, with 1.8 s lost to a disk":                 {check.RefusalTime, history.Run{Calls: late, Pressures: behindDisk}, true},
		"the same, if the run had slowed that disk":           {check.RefusalTime, history.Run{Calls: late, Pressures: behindDisk, Faults: slowDisk}, false},
		"the same, with time lost only afterwards":            {check.RefusalTime, history.Run{Calls: late, Pressures: starved(20, most)[5:]}, false},
		"the same, with time lost to its own load":            {check.RefusalTime, history.Run{Calls: late, Pressures: byItself(starved(5, most), time.Second, 0)}, false},
		"the same, if a fifth of the load was others'":        {check.RefusalTime, history.Run{Calls: late, Pressures: byItself(starved(5, most), 4*time.Second, time.Second)}, false},
		"a refusal 11 s late, with 13.5 s lost":               {check.RefusalTime, history.Run{Calls: veryLate, Pressures: starved(15, most)}, false},
		"a restart's 502 in a starved second":                 {check.Planned, history.Run{Calls: brokenOff, Pressures: starved(4, most), Faults: restart}, false},
		"a takeover 2.1 s late, with 1.8 s lost":              {check.Takeover, history.Run{Calls: outage, Pressures: starved(2, most)}, false},
		"a takeover 2.1 s late, with 2.7 s lost":              {check.Takeover, history.Run{Calls: outage, Pressures: starved(3, most)}, true},
		"a restart's refusal, with 2.7 s of 6 lost":           {check.Planned, history.Run{Calls: late, Pressures: starved(3, most), Faults: restart}, false},
		"a restart's refusal, with 3.6 s of 6 lost":           {check.Planned, history.Run{Calls: late, Pressures: starved(4, most), Faults: restart}, true},
		"no answer at all, whatever was lost":                 {check.Outcomes, history.Run{Calls: unanswered, Pressures: starved(44, most)}, false},
	} {
		c.record.Stacks = []string{"shop"}
		verdicts := check.Run(&c.record).Verdicts
		v := verdicts[slices.IndexFunc(verdicts, func(v check.Verdict) bool { return v.Promise == c.promise })]
		assert.NotEmpty(t, v.Violations, name)
		var got failures
		judge(&got, v)
		assert.Equal(t, c.isExpected, got.text == "", name)
	}
}
