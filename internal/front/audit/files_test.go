package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"tidewell/internal/clock"
	"tidewell/internal/peer"

	"github.com/stretchr/testify/require"
)

var newYear = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func newLog(t testing.TB) *Log {
	return &Log{files: files{dir: t.TempDir(), recent: map[page]map[string]int{}}}
}

func lineAt(at time.Time, name string) Line {
	line := NewLine("acme/bob", "deploy")
	line.Time, line.App = at, name
	return line
}

func TestATornOrDamagedLineSpoilsNoOtherAndIsMergedBack(t *testing.T) {
	f, p := &newLog(t).files, page{"trail", dayOf(newYear)}
	first, second, third := encode(lineAt(newYear, "a")), encode(lineAt(newYear, "b")), encode(lineAt(newYear, "c"))
	whole := slices.Concat(first, second, third)
	require.NoError(t, f.add(p, slices.Concat(first[:40], bytes.Replace(second, []byte("bob"), []byte("eve"), 1), third, third)))
	content, _ := f.read(p)
	require.Len(t, newest(Query{}.linesIn(content), 10), 1)

	before, _ := f.digest(p)
	require.NoError(t, f.merge(p, whole))
	after, _ := f.digest(p)
	require.Equal(t, []uint64{digestOf(third), digestOf(whole)}, []uint64{before, after})
	mended, _ := f.read(p)
	require.Len(t, mended, len(content)+len(first)+len(second))
}

func TestAFloodStopsItsTokenAndThenItsAccountAndDropsNothing(t *testing.T) {
	f, p, chunk := &newLog(t).files, page{"trail", dayOf(newYear)}, make([]byte, 1<<20)
	flood := func(token string) (taken int) {
		for ; f.spend(p, token, len(chunk)); taken += len(chunk) {
			require.NoError(t, f.add(p, chunk))
		}
		return taken
	}
	require.NoError(t, f.add(p, nil))
	require.Equal(t, []int{tokenBytesPerDay, tokenBytesPerDay, 0}, []int{flood("one"), flood("two"), flood("three")})
	require.True(t, f.spend(page{p.Trail, dayOf(newYear.AddDate(0, 0, 1))}, "one", 1))
}

func TestPagesGoOnlyOnceAllTheirLinesAreOld(t *testing.T) {
	f, p := &newLog(t).files, page{"trail", dayOf(newYear)}
	require.NoError(t, f.add(p, encode(lineAt(newYear, "a"))))
	require.NoError(t, f.expire(newYear.Add(KeptFor+11*time.Hour)))
	require.FileExists(t, f.pathOf(p))
	require.NoError(t, f.expire(newYear.Add(KeptFor+13*time.Hour)))
	left, err := os.ReadDir(f.dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestPagingGivesEachLineOnce(t *testing.T) {
	l := newLog(t)
	var want []Line
	for i := range 60 {
		line := lineAt(newYear.Add(time.Duration(i/2)*5*time.Hour), []string{"shop", "shop-2"}[i%3/2])
		require.NoError(t, l.files.add(page{Trail(fmt.Sprint("trail", i%4)), dayOf(line.Time)}, encode(line)))
		if line.Details = nil; line.App == "shop" && i >= 10 {
			want = append(want, line)
		}
	}
	var got []Line
	for q := (Query{App: "shop", Since: newYear.Add(25 * time.Hour), Limit: 3}); ; q.Before = got[len(got)-1].Cursor() {
		found, err := l.serveFind(t.Context(), 0, q)
		require.NoError(t, err)
		if got = append(got, q.linesIn(found)...); len(found) == 0 {
			break
		}
	}
	require.Equal(t, newest(want, 100), got)
}

func FuzzALineIsTextAndSurvivesWhateverIsBeforeIt(f *testing.F) {
	f.Add([]byte("\n0000"), "<b>\x1b[2J\n\xff%")
	f.Fuzz(func(t *testing.T, before []byte, detail string) {
		line := lineAt(newYear, "shop")
		line.Note("host", "x"+detail)
		require.Regexp(t, `^[!-~]{1,410}$`, line.Details["host"])
		lines := Query{}.linesIn(append(slices.Clone(before), encode(line)...))
		require.Equal(t, line, lines[len(lines)-1])
	})
}

func BenchmarkSearchingAFullDay(b *testing.B) {
	l := newLog(b)
	var day []byte
	for i := 0; len(day) < trailBytesPerDay; i++ {
		day = append(day, encode(lineAt(newYear.Add(time.Duration(i)*time.Millisecond), fmt.Sprint("shop-", 1000+i%1000)))...)
	}
	require.NoError(b, l.files.add(page{"trail", dayOf(newYear)}, day))
	for _, name := range []string{"", "shop-1007"} {
		b.Run("app="+name, func(b *testing.B) {
			for b.Loop() {
				_, _ = l.serveFind(b.Context(), 0, Query{App: name, Limit: 1000})
			}
		})
	}
}

func TestAClockThatIsAheadDeletesNoLines(t *testing.T) {
	l, p := newLog(t), page{"trail", dayOf(time.Now())}
	l.clock = &clock.Clock{
		Wall:      func() time.Time { return time.Now().Add(2 * KeptFor) },
		Witnesses: func() ([]peer.ID, bool) { return []peer.ID{2, 3}, false },
		Ask:       func(context.Context, peer.ID) (time.Duration, error) { return 2 * KeptFor, nil },
	}
	old := page{"trail", dayOf(time.Now().Add(-KeptFor - 48*time.Hour))}
	require.NoError(t, errors.Join(l.files.add(p, encode(lineAt(time.Now(), "a"))), l.files.add(old, nil), l.expire()))
	require.FileExists(t, l.files.pathOf(p))
	require.NoFileExists(t, l.files.pathOf(old))
}

func TestTheOperatorsLinesUseUpNoAccountsDay(t *testing.T) {
	f, p := &newLog(t).files, page{"trail", dayOf(newYear)}
	flood := func(token string) {
		line := lineAt(newYear, "shop")
		line.Token = token
		require.NoError(t, f.add(p, bytes.Repeat(encode(line), trailBytesPerDay/len(encode(line))+1)))
	}
	flood(Operator)
	require.True(t, f.spend(p, "acme/bob", 1))
	flood("acme/eve")
	require.False(t, f.spend(p, "acme/bob", 1))
}
