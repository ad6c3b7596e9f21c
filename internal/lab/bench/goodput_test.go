package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/report"
)

func TestOnlyAWakeThatIsAnsweredWholeIsGoodput(t *testing.T) {
	const lasted = 10 * time.Second
	visit := func(due time.Duration, wakeMS float64, next ...report.Miss) *stay {
		s := &stay{due: due, samples: []report.Sample{{WaitMS: wakeMS}}}
		for _, miss := range next {
			s.samples = append(s.samples, report.Sample{Miss: miss})
		}
		return s
	}
	step := sumUpStep(5, lasted, []*stay{
		visit(0, 100, "", "", ""), visit(0, 900, "", "", ""), visit(0, 100, "", report.Refused), visit(0, 100, "", "", report.Failed),
		{samples: []report.Sample{{WaitMS: 5100, Miss: report.Refused}}}, {samples: []report.Sample{{Miss: report.Cold}}},
		{joined: true, samples: []report.Sample{{}}}, {},
		visit(lasted+time.Second, 100, report.Refused), visit(lasted+3*time.Second, 2500, "", "", ""), visit(lasted+5*time.Second, 100, "", "", ""),
	})
	require.Equal(t, "| 5 | 0.8 | 0.2 | 0.1 | 0.90; 0.90 | 3 (1) | 1 | 1 | 1; 1 | 3 |", step.row())
}
