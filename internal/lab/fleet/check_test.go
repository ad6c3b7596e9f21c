package fleet

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/lab/report"
)

func TestAReplicaMustHoldJustWhatTheLastAuditSaw(t *testing.T) {
	holding := func(lines []int64, rows ...int64) (c witness.Contents) {
		for _, id := range rows {
			c.Rows = append(c.Rows, witness.Row{ID: id})
		}
		c.Appended = lines
		return c
	}
	lines := []int64{7, 8}
	audited := holding(lines, 1, 2)
	for name, got := range map[string]witness.Contents{
		"lost": holding(lines, 1), "lost for a late one": holding(lines, 1, 3), "doubled": holding(lines, 1, 2, 2),
		"late twice": holding(lines, 1, 2, 3, 3), "a fenced copy's": holding(lines, 1, 2, 3),
		"a line lost": holding([]int64{7}, 1, 2), "lines swapped": holding([]int64{8, 7}, 1, 2), "a line never sent": holding([]int64{7, 8, 4}, 1, 2),
	} {
		require.ErrorIs(t, compareStored(got, audited), bench.ErrBadRows, name)
	}
	require.NoError(t, compareStored(holding(lines, 2, 1), audited))
}

func TestWakesCountInThePhaseThatTheirMachineSaw(t *testing.T) {
	fault, results := time.Unix(1000, 0), &report.Report{}
	at := func(seconds time.Duration) time.Time { return fault.Add(seconds * time.Second) }
	results.AddSamples("storm 2, even, "+withFaults,
		report.Sample{At: at(-5), WaitMS: 100},
		report.Sample{At: at(-1), WaitMS: 3000, Tags: []string{bench.HomeFails}},
		report.Sample{At: at(2), WaitMS: 10000, Miss: report.Unreached},
		report.Sample{At: at(25), WaitMS: 400},
	)
	var printed strings.Builder
	err := Check(map[string]Record{"a": {Results: results, FaultAt: fault, RepairAt: at(20)}}, 0, &printed)
	require.ErrorContains(t, err, "with faults: misses: 1, not 0")
	for _, row := range []string{
		`with faults +4 `, `lost with their entry +1 +miss`, `all others +3 `, `before the faults +1 +100 `,
		`after them +1 +3000 `, `whose home had failed +1 +3000 `, `during repair, whose home lived +1 +400 `,
	} {
		require.Regexp(t, row, printed.String())
	}
}
