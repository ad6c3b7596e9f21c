package usage

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestNothingIsCountedWhileNothingRuns(t *testing.T) {
	var m Meter
	m.Take(Sample{Ran: 10 * time.Second, CPU: time.Second, MemoryBytes: 300 << 20})
	for range 3 {
		m.Take(Sample{Ran: 12 * time.Second, IsIdle: true, CPU: time.Second})
	}
	m.Take(Sample{Ran: 13 * time.Second}) // nothing could be read
	m.Take(Sample{Ran: 14 * time.Second, MemoryBytes: 10 << 20})
	require.Equal(t, Amounts{AwakeMillis: 14000, CPUMicros: 1e6, MemoryKiBSeconds: (12*300 + 2*10) << 10, Wakes: 1}, m.Report(nil).Amounts)
}

func TestEveryMomentWithADiskHasOnePeriod(t *testing.T) {
	for seed := range uint64(50) {
		random, now := rand.New(rand.NewPCG(seed, 1)), newYear
		var book Book
		for range 1 + random.IntN(20) {
			book.Enter(Report{Unix: now.Unix(), DiskBytes: 1 + random.Int64N(1000)})
			now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Hour) * float64(1+seed*20)))
		}
		since := newYear.Add(time.Duration(random.Float64() * float64(now.Sub(newYear))))
		periods := book.Periods(Window{Since: since}, Span(random.IntN(3)), now)
		require.False(t, periods[0].Start.After(since) || periods[len(periods)-1].End.Before(now), "seed %d", seed)
		require.Less(t, len(periods), 1500, "seed %d", seed)
		for i, period := range periods {
			require.True(t, i == 0 || period.Start.Equal(periods[i-1].End), "seed %d", seed)
			if i == 0 { // it has only the rows that the window has
				period.Start = since
			}
			require.Equal(t, book.Total(Window{period.Start, period.End}, now).PeakDiskBytes, period.PeakDiskBytes, "seed %d", seed)
		}
	}
}

func TestWhatAStopCannotCommitIsCountedOnceAfterTheNextStart(t *testing.T) {
	var book Book
	path, failure := filepath.Join(t.TempDir(), "usage"), errors.New("its answer was lost")
	post := func(_ context.Context, _ app.ID, report Report) error {
		book.Enter(report)
		return failure
	}
	stopped := NewOutbox(t.Context(), nil, post)
	stopped.Add("site.1", Response(200))
	stopped.SettleAll(t.Context())
	stopped.Add("site.1", Response(200))
	_, err := stopped.Park(path)
	require.NoError(t, err)

	failure = nil
	started := NewOutbox(t.Context(), nil, post)
	require.NoError(t, started.Unpark(path))
	started.Add("site.1", Response(200))
	require.NoError(t, started.Settle(t.Context(), "site.1"))
	require.EqualValues(t, 3, book.Total(Window{}, time.Now()).Requests)
	require.NoFileExists(t, path)
}
