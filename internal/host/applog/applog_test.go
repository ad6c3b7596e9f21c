package applog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"tidewell/internal/app"
)

const id = app.ID("demo.1")

func texts(t *testing.T, s *Store, q Query) (all []string) {
	require.NoError(t, s.Read(t.Context(), id, q, func(lines []Line) error {
		for _, line := range lines {
			all = append(all, line.Source+" "+line.Text)
		}
		return nil
	}))
	return all
}

func write(l *Log, pieces ...string) {
	w := l.Writer("app")
	for _, piece := range pieces {
		_, _ = io.WriteString(w, piece)
	}
	_ = w.Close()
}

func TestLinesOutliveTheirWriter(t *testing.T) {
	dir := t.TempDir()
	require.Empty(t, texts(t, NewStore(dir), Query{}))
	for _, pieces := range [][]string{{"o", "ne\r\n\ntw", "o"}, {strings.Repeat("x", LineBytes+1)}} {
		l := NewStore(dir).Open(id)
		write(l, pieces...)
		l.Close()
	}
	s := NewStore(dir)
	require.Equal(t, []string{"app one", "app ", "app two", "app " + strings.Repeat("x", LineBytes), "app x"}, texts(t, s, Query{}))
	require.Equal(t, []string{"app x"}, texts(t, s, Query{Tail: 1}))
	require.Empty(t, s.open, "a log that nobody uses stays in memory")
}

func TestFollowerMissesNothingAcrossRotations(t *testing.T) {
	s := NewStore(t.TempDir())
	l := s.Open(id)
	defer l.Close()
	l.budget = rate.NewLimiter(rate.Inf, 0)
	seen, ended := make(chan string), make(chan error)
	go func() {
		ended <- s.Read(context.Background(), id, Query{Follow: true}, func(lines []Line) error {
			for _, line := range lines {
				seen <- line.Text
			}
			return nil
		})
	}()
	for n := range 3 * FileBytes / 10_000 {
		text := fmt.Sprintf("%010000d", n)
		write(l, text)
		require.Equal(t, text, <-seen)
	}
	require.LessOrEqual(t, len(texts(t, s, Query{})), 2*FileBytes/10_000)

	require.NoError(t, s.Remove(id))
	require.NoError(t, <-ended)
	write(l, "late")
	require.NoDirExists(t, filepath.Join(s.dir, string(id)))
}

func TestFloodsAreDroppedAndCounted(t *testing.T) {
	s := NewStore(t.TempDir())
	l := s.Open(id)
	defer l.Close()
	l.budget = rate.NewLimiter(0, 50)
	write(l, "kept\n", "lost\nlost\n")
	l.Printf("still %s", "heard")
	got := texts(t, s, Query{})
	require.Len(t, got, 3)
	require.Contains(t, got[1], "tidewell 2 lines were dropped")
	require.Equal(t, "tidewell still heard", got[2])
}

func TestLinesThatWereDroppedLastAreCounted(t *testing.T) {
	s := NewStore(t.TempDir())
	l := s.Open(id)
	l.budget = rate.NewLimiter(0, 0)
	write(l, "lost\nlost\n")
	l.Close()
	require.Contains(t, strings.Join(texts(t, s, Query{}), "\n"), "2 lines were dropped")
}

func TestALogIsHandedOnWholeAndOnce(t *testing.T) {
	first, second, third := NewStore(t.TempDir()), NewStore(t.TempDir()), NewStore(t.TempDir())
	handOn := func(from, to *Store, text string) []Line {
		l := from.Open(id)
		defer l.Close()
		write(l, text)
		bequest, err := from.Bequeath(t.Context(), id)
		require.NoError(t, err)
		require.LessOrEqual(t, len(bequest), FileBytes)
		require.NoError(t, errors.Join(to.Inherit(id, bequest), to.Inherit(id, bequest)))
		lines, err := to.Inherited(id)
		require.NoError(t, err)
		return lines
	}
	require.Len(t, handOn(first, second, "same\nsame\n"), 2)
	lines := handOn(second, third, "later\n")
	require.Len(t, lines, 3)
	require.Equal(t, "later", lines[2].Text)
	require.Empty(t, texts(t, third, Query{}))

	long := strings.Repeat(strings.Repeat("x", 999)+"\n", FileBytes/1500)
	handOn(first, third, long)
	lines = handOn(third, second, long+"last\n")
	require.Equal(t, "last", lines[len(lines)-1].Text)
}

func FuzzRead(f *testing.F) {
	f.Add("2027-01-05T12:00:00.000000Z app whole\n2027-01-05T12:00:00.0", 1)
	f.Fuzz(func(t *testing.T, content string, tail int) {
		s := NewStore(t.TempDir())
		require.NoError(t, os.Mkdir(filepath.Join(s.dir, string(id)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(s.dir, string(id), currentFile), []byte(content), 0o600))
		require.LessOrEqual(t, len(texts(t, s, Query{Tail: tail})), strings.Count(content, "\n"))
	})
}

func TestALongLineIsSplitBetweenItsLetters(t *testing.T) {
	for _, line := range []string{strings.Repeat("€", LineBytes), "x" + strings.Repeat("😀", LineBytes/2)} {
		s := NewStore(t.TempDir())
		l := s.Open(id)
		write(l, line)
		l.Close()
		joined := ""
		for _, text := range texts(t, s, Query{}) {
			require.True(t, utf8.ValidString(text))
			joined += strings.TrimPrefix(text, "app ")
		}
		require.Equal(t, line, joined)
	}
}

func TestDroppedOutputIsOnlyCounted(t *testing.T) {
	log := NewStore(t.TempDir()).Open("shop.1")
	defer log.Close()
	log.budget = rate.NewLimiter(0, 0)
	text := append(bytes.Repeat([]byte("y\n"), 999), 'y')
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 1000 {
		log.Add("web", text)
	}
	runtime.ReadMemStats(&after)
	require.Equal(t, 1000*1000, log.dropped)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1000*len(text)), "no line was stamped")
}
