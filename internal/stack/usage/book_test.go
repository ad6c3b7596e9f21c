package usage

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/clock"
	"tidewell/internal/peer"
)

var newYear = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func requestsAt(at time.Time, count int64, number uint64) Report {
	return Report{Unix: at.Unix(), Amounts: Amounts{Requests: count}, Sender: Sender{1, number}}
}

func TestAnyWindowAgreesWithAPlainList(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var book Book
		var list []Report
		now := newYear
		for n := range uint64(1500) {
			now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Hour) * float64(seed+1)))
			at := now
			if random.IntN(20) == 0 { // a report that was held up
				at = at.Add(-time.Duration(random.IntN(100)) * time.Hour)
			}
			list = append(list, requestsAt(at, 1+random.Int64N(1000), n+1))
			require.True(t, book.Enter(list[n]))
		}
		require.LessOrEqual(t, len(unpack(book.Rows)), 175, "seed %d", seed)
		between := func(f Figures) (sum int64) {
			for _, r := range list {
				if r.Unix >= f.Start.Unix() && r.Unix < f.End.Unix() {
					sum += r.Amounts[Requests]
				}
			}
			return sum
		}
		for range 50 {
			since := now.Add(-time.Duration(random.Float64() * random.Float64() * float64(now.Sub(newYear)))).Truncate(time.Second)
			w := Window{since, since.Add(time.Duration(1+random.IntN(2000)) * time.Hour)}
			total := book.Total(w, now)
			require.Equal(t, between(total), total.Requests, "seed %d", seed)
			require.False(t, total.Start.After(w.Since) || total.End.Before(w.Until))
			var sum int64
			for _, period := range book.Periods(w, Span(random.IntN(3)), now) {
				sum += period.Requests
			}
			require.Equal(t, total.Requests, sum, "seed %d", seed)
		}
	}
}

func TestTheBookOfABusyAppStaysSmallAndKeepsLastMonthByTheDay(t *testing.T) {
	var book Book
	largest, end := 0, newYear.AddDate(3, 1, 0)
	for now := newYear; now.Before(end); now = now.Add(time.Hour) {
		book.Epoch = Amounts{}
		book.Enter(Report{Unix: now.Unix(), PeakMemoryBytes: 1 << 30, DiskBytes: 1 << 33, Amounts: Amounts{3600e3, 1e9, 3600 << 20, 10, 1e6, 100, 100, 1e9, 1e10}})
		largest = max(largest, len(book.Rows))
	}
	assert.Less(t, largest, 9<<10)
	t.Log(largest, "bytes")
	january := Window{end.AddDate(0, -1, 0), end}
	assert.Len(t, book.Periods(january, Day, end), 31)
	assert.EqualValues(t, 31*24*3600, book.Total(january, end).AwakeSeconds)
}

func TestAWrongClockLosesNothing(t *testing.T) {
	var book Book
	for i, unix := range []int64{newYear.Unix(), 1 << 62, -5, newYear.Unix()} {
		book.Enter(requestsAt(time.Unix(unix, 0), 1, uint64(i+1)))
	}
	assert.EqualValues(t, 4, book.Total(Window{}, newYear).Requests)
}

func TestTheDiskOfASleepingAppCounts(t *testing.T) {
	var book Book
	book.Enter(Report{Unix: newYear.Unix(), DiskBytes: 900})
	book.Enter(Report{Unix: newYear.Unix(), DiskBytes: 100})
	assert.EqualValues(t, 900, book.Total(Window{Since: newYear}, newYear).PeakDiskBytes)
	assert.EqualValues(t, 100, book.Total(Window{Since: newYear.AddDate(0, 1, 0)}, newYear.AddDate(0, 2, 0)).PeakDiskBytes)
}

func TestMemoryIsAddedUpOverTime(t *testing.T) {
	var m Meter
	m.Take(Sample{Ran: 10 * time.Second, CPU: time.Second, MemoryBytes: 100 << 20})
	m.Take(Sample{Ran: 20 * time.Second, CPU: time.Second, MemoryBytes: 300 << 20})
	m.Take(Sample{Ran: 21 * time.Second, CPU: 2 * time.Second})
	report := m.Report(nil)
	assert.Equal(t, Amounts{AwakeMillis: 21000, CPUMicros: 2e6, MemoryKiBSeconds: (1000 + 2000 + 300) << 10, Wakes: 1}, report.Amounts)
	assert.EqualValues(t, 300<<20, report.PeakMemoryBytes)
}

func TestOutboxesCountOnceWhateverIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, turn := rand.New(rand.NewPCG(1, 1)), make(chan struct{}, 1)
		var book Book
		post := func(_ context.Context, _ app.ID, report Report) error {
			turn <- struct{}{}
			defer func() { <-turn }()
			fate := random.IntN(3)
			if fate > 0 {
				book.Enter(report)
			}
			if fate < 2 {
				return errors.New("the call or its answer was lost")
			}
			return nil
		}
		outboxes := []*Outbox{NewOutbox(t.Context(), nil, post), NewOutbox(t.Context(), nil, post), NewOutbox(t.Context(), nil, post)}
		for i := range 3000 {
			outboxes[i%3].Add("shop.1", Response(200))
			if time.Sleep(time.Second); i%100 == 0 {
				_ = outboxes[0].Settle(t.Context(), "shop.1")
			}
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		assert.EqualValues(t, 3000, book.Total(Window{}, time.Now()).Requests)
		for _, o := range outboxes {
			assert.Empty(t, o.waiting)
		}
	})
}

func FuzzUnpack(f *testing.F) {
	f.Add(pack([]row{{hour: 500000, Amounts: Amounts{1, 2, 3}}}))
	f.Fuzz(func(t *testing.T, packed []byte) {
		rows := unpack(packed)
		require.Equal(t, rows, unpack(pack(rows)))
	})
}

func TestASumOfBooksHasWhatEachHad(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 0)), newYear.AddDate(0, 6, 0)
	var books []Book
	for range 40 {
		var book Book
		at := newYear.Add(time.Duration(random.IntN(3000)) * time.Hour)
		for n := range uint64(1 + random.IntN(30)) {
			at = at.Add(time.Duration(random.IntN(40)) * time.Hour)
			book.Enter(requestsAt(at, 1+random.Int64N(1000), n+1))
		}
		books = append(books, book.Closed(Report{Unix: at.Unix()}))
	}
	sum := Sum(now, Sum(now.AddDate(0, -1, 0), books[:20]...), Sum(now, books[20:]...))
	for month := range 6 {
		window := Window{newYear.AddDate(0, month, 0), newYear.AddDate(0, month+1, 0)}
		want := Book{}.Total(window, now)
		for _, book := range books {
			want = want.Plus(book.Total(window, now))
		}
		assert.Equal(t, want, sum.Total(window, now))
	}
}

func TestADestroyedStacksDiskCountsUntilItsEnd(t *testing.T) {
	closed := func(diskBytes int64, lastMonth int) Book {
		var book Book
		book.Enter(Report{Unix: newYear.Unix(), DiskBytes: diskBytes})
		return book.Closed(Report{Unix: newYear.AddDate(0, lastMonth, 3).Unix()})
	}
	now := newYear.AddDate(0, 6, 0)
	sum := Sum(now, closed(100, 1), closed(20, 3))
	for month, want := range []int64{120, 120, 20, 20, 0} {
		assert.Equal(t, want, sum.Total(Window{newYear.AddDate(0, month, 0), newYear.AddDate(0, month+1, 0)}, now).PeakDiskBytes, "month %d", month)
	}
}

func TestAReportInDoubtFoldsNoRows(t *testing.T) {
	var book Book
	for month := range 3 {
		book.Enter(requestsAt(newYear.AddDate(0, month, 0), 100, uint64(month+1)))
	}
	ahead, now := newYear.AddDate(3, 0, 0), newYear.AddDate(0, 2, 1)
	report := Dated(&clock.Clock{
		Wall: func() time.Time { return ahead }, Unseen: func(time.Duration) time.Duration { return ahead.Sub(now) },
		Witnesses: func() ([]peer.ID, bool) { return nil, true },
	})
	report.Amounts[Requests] = 1
	book.Enter(report)
	for month := range 3 {
		require.EqualValues(t, 100, book.Total(Window{newYear.AddDate(0, month, 0), newYear.AddDate(0, month+1, 0)}, now).Requests)
	}
}
