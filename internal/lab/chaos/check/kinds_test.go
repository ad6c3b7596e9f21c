package check

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

func TestWhatFollowsAMarkIsJudgedUnderItsPromise(t *testing.T) {
	type steps = []history.Step
	seen := func(rows, files []int64) *history.Seen {
		s := &history.Seen{Contents: witness.Contents{Appended: files}}
		for _, id := range rows {
			s.Rows = append(s.Rows, witness.Row{ID: id})
		}
		return s
	}
	point, present, halves := seen([]int64{1}, []int64{2}), seen([]int64{1, 3}, []int64{2, 4}), seen([]int64{1, 3}, []int64{2})
	around := history.Span{Start: 11, End: 20}
	denied := history.Step{To: 7, Error: "left", Denied: true}
	for name, test := range map[string]struct {
		then   steps
		faults []*history.Fault
		broken []string
	}{
		"a backup from before a rewind":  {then: steps{{Span: around, Backup: true, Seen: present}, {To: 7}}},
		"one from after it":              {then: steps{{Span: around, Backup: true, Seen: point}, {To: 7}}},
		"one with a half from each side": {then: steps{{Span: around, Backup: true, Seen: halves}, {To: 7}}, broken: []string{WholeBackups}},
		"the same, but it said so":       {then: steps{{Span: around, Backup: true, Seen: halves, Error: "replaced"}, {To: 7}}},
		"one of what had been abandoned": {then: steps{{To: 7}, {Backup: true, Seen: present}}, broken: []string{WholeBackups}},
		"a denied rewind stays undone":   {then: steps{denied, {Seen: present}}},
		"it comes later":                 {then: steps{denied, {Seen: point}}, broken: []string{CutVerbs}},
		"a fault has held it up":         {then: steps{denied, {Seen: point}}, faults: []*history.Fault{{Span: around, Kind: history.Pause}}},
		"the mark is listed":             {then: steps{{Listed: &history.Listed{Points: []uint64{7}}}}},
		"a short disk has dropped it":    {then: steps{{Listed: &history.Listed{}}}, faults: []*history.Fault{{Span: around, Kind: history.ShortDisk}}, broken: []string{MarksKept}},
		"a restore has the present":      {then: steps{{Fork: 9, Restored: true, Seen: present}}},
		"it has less than was archived":  {then: steps{{Fork: 9, Restored: true, Seen: point}}, broken: []string{Archive}},
	} {
		record := &history.Run{Faults: test.faults}
		write := func(id int64) history.Step { return history.Step{Write: witness.Request{ID: id}} }
		for i, step := range append(steps{write(1), write(2), {Made: 7}, write(3), write(4)}, test.then...) {
			if step.End == 0 {
				step.Span = history.Span{Start: history.Time(2*i + 1), End: history.Time(2*i + 2)}
			}
			record.Steps = append(record.Steps, &step)
		}
		assert.Equal(t, test.broken, Run(record).Broken(), name)
	}
}

func TestATransactionIsWholeAndADurableCacheKeepsIt(t *testing.T) {
	for name, test := range map[string]struct {
		next            witness.Reply
		durable, broken bool
	}{
		"the next":             {next: witness.Reply{Count: 6, Twin: 6}, durable: true},
		"a half":               {next: witness.Reply{Count: 7, Twin: 6}, broken: true},
		"an emptied cache":     {next: witness.Reply{Count: 1, Twin: 1}},
		"the last one is lost": {next: witness.Reply{Count: 5, Twin: 5}, durable: true, broken: true},
	} {
		record := &history.Run{Header: history.Header{DurableCaches: test.durable}}
		for i, reply := range []witness.Reply{{Count: 5, Twin: 5}, test.next} {
			span := history.Span{Start: history.Time(2*i + 1), End: history.Time(2*i + 2)}
			record.Calls = append(record.Calls, &history.Call{Span: span, Request: witness.Request{Op: witness.Transact}, Reply: &reply})
		}
		var v Verdict
		checkTransactions(index(record), &v)
		assert.Equal(t, test.broken, len(v.Violations) > 0, name)
	}
}

func TestASequenceGivesNoNumberTwice(t *testing.T) {
	behind := witness.Contents{Behind: []string{"at 1, beside rows up to 5"}}
	for name, test := range map[string]struct {
		key, number int64
		audit, look witness.Contents
		broken      bool
	}{
		"a later number":          {number: 38},
		"another sequence":        {key: 1, number: 1},
		"the same number":         {number: 5, broken: true},
		"an earlier one":          {number: 2, broken: true},
		"behind at the end":       {number: 6, audit: behind, broken: true},
		"behind in a rewound app": {number: 6, look: behind, broken: true},
	} {
		record := &history.Run{
			Header: history.Header{Stacks: []string{"shop"}},
			Audits: map[string]*history.Audit{"shop": {Contents: test.audit}},
			Steps:  []*history.Step{{Seen: &history.Seen{Contents: test.look}}},
			Calls: []*history.Call{
				{Span: history.Span{Start: 1, End: 2}, Stack: "shop", Request: witness.Request{Op: witness.Draw}, Reply: &witness.Reply{Count: 5}},
				{Span: history.Span{Start: 3, End: 4}, Stack: "shop", Request: witness.Request{Op: witness.Draw, Key: test.key}, Reply: &witness.Reply{Count: test.number}},
			},
		}
		var v Verdict
		checkSequences(index(record), &v)
		assert.Equal(t, test.broken, len(v.Violations) > 0, name)
	}
}
