package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

func TestARewindBringsBackAllOfAPointOrNothing(t *testing.T) {
	seen := func(rows, files []int64) (s history.Seen) {
		for _, id := range rows {
			s.Rows = append(s.Rows, witness.Row{ID: id})
		}
		s.Appended, s.Filling, s.Boot = files, 2, 2
		return s
	}
	point, present := seen([]int64{1}, []int64{2}), seen([]int64{1, 3}, []int64{2, 4})
	before := history.Seen{Contents: present.Contents, Filling: 1, Boot: 1}
	for name, test := range map[string]struct {
		after  history.Seen
		failed string
		broken bool
	}{
		"the point":              {after: point},
		"nothing":                {after: present, broken: true},
		"a lost file":            {after: seen([]int64{1}, nil), broken: true},
		"the old cache":          {after: history.Seen{Contents: point.Contents, Filling: 1}, broken: true},
		"the old memory":         {after: history.Seen{Contents: point.Contents, Boot: 1}, broken: true},
		"cut short, the point":   {after: point, failed: "lost"},
		"cut short, nothing":     {after: before, failed: "lost"},
		"cut short, only a half": {after: seen([]int64{1}, []int64{2, 4}), failed: "lost", broken: true},
	} {
		steps := []*history.Step{
			{Write: witness.Request{ID: 1}}, {Write: witness.Request{ID: 2}}, {Made: 7},
			{Write: witness.Request{ID: 3}}, {Write: witness.Request{ID: 4}}, {Seen: &before}, {To: 7, Error: test.failed}, {Seen: &test.after},
		}
		for i, step := range steps {
			step.Span = history.Span{Start: history.Time(2*i + 1), End: history.Time(2*i + 2)}
		}
		require.Equal(t, test.broken, slices.Contains(Run(&history.Run{Steps: steps}).Broken(), Points), name)
	}
}

func TestAForkHasOnePointAndItsOwnWrites(t *testing.T) {
	for name, test := range map[string]struct {
		fork, parent []int64
		broken       bool
	}{
		"apart":                 {fork: []int64{1, 3}, parent: []int64{1, 2}},
		"the point is lost":     {fork: []int64{3}, parent: []int64{1, 2}, broken: true},
		"its own write is lost": {fork: []int64{1}, parent: []int64{1, 2}, broken: true},
		"it has the parent's":   {fork: []int64{1, 2, 3}, parent: []int64{1, 2}, broken: true},
		"the parent has its":    {fork: []int64{1, 3}, parent: []int64{1, 2, 3}, broken: true},
	} {
		steps := []*history.Step{
			{Write: witness.Request{ID: 1}}, {Fork: 9, Seen: &history.Seen{Contents: witness.Contents{Appended: test.fork}}},
			{Write: witness.Request{ID: 2}}, {Fork: 9, Write: witness.Request{ID: 3}}, {Seen: &history.Seen{Contents: witness.Contents{Appended: test.parent}}},
		}
		for i, step := range steps {
			step.Span = history.Span{Start: history.Time(2*i + 1), End: history.Time(2*i + 2)}
		}
		require.Equal(t, test.broken, slices.Contains(Run(&history.Run{Steps: steps}).Broken(), Points), name)
	}
}
