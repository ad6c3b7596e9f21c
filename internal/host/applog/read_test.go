package applog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestAFullLogIsReadInSmallBatches(t *testing.T) {
	const lineBytes, count = 1000, 3 * FileBytes / 2 / 1000
	s := NewStore(t.TempDir())
	l := s.Open(id)
	defer l.Close()
	l.budget = rate.NewLimiter(rate.Inf, 0)
	text := func(n int) string { return fmt.Sprintf("%0*d", lineBytes, n) }
	for n := range count {
		write(l, text(n))
	}
	inCurrent := int(l.sizeBytes) / len(timeLayout+" app "+text(0)+"\n")
	for _, tail := range []int{1, 100, inCurrent - 1, inCurrent, inCurrent + 1, count, count + 1} {
		next := max(count-tail, 0)
		require.NoError(t, s.Read(t.Context(), id, Query{Tail: tail}, func(lines []Line) error {
			require.Less(t, len(lines)*lineBytes, 100<<10)
			for _, line := range lines {
				require.Equal(t, text(next), line.Text)
				next++
			}
			return nil
		}))
		require.Equal(t, count, next)
	}
}
