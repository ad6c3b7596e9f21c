package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	// A wait over slowMS keeps its evidence. It is the goal for the p99, so half the promise.
	slowMS = 250
	// logMargin is how long before and after a slow wait the nodes' logs are kept.
	logMargin  = 2 * time.Second
	linesShown = 3
)

// LogLine is one line of a node's log.
type LogLine struct {
	At    time.Time `json:"at"`
	Node  string    `json:"node"`
	Level string    `json:"level"`
	Text  string    `json:"text"`
}

// Span is a stretch of time.
type Span struct{ From, To time.Time }

// Has reports whether t is within the span.
func (s Span) Has(t time.Time) bool { return !t.Before(s.From) && !t.After(s.To) }

// IsSlow reports whether a sample needs explaining.
func (s Sample) IsSlow() bool { return s.countedMS() > slowMS }

// Span returns when the client waited.
func (s Sample) Span() Span {
	return Span{s.At, s.At.Add(time.Duration(s.WaitMS * float64(time.Millisecond)))}
}

// Surroundings returns the time whose logs may explain the sample.
func (s Sample) Surroundings() Span { return Span{s.At.Add(-logMargin), s.Span().To.Add(logMargin)} }

// Slow returns the slow samples of the series whose names have a prefix, the worst first.
func (r *Report) Slow(prefix string) (slow []*Sample) {
	for _, series := range r.Series {
		for i := 0; strings.HasPrefix(series.Name, prefix) && i < len(series.Samples); i++ {
			if s := &series.Samples[i]; s.IsSlow() && !s.At.IsZero() {
				slow = append(slow, s)
			}
		}
	}
	slices.SortStableFunc(slow, func(a, b *Sample) int { return slowestFirst(*a, *b) })
	return slow
}

// printWorst explains the headline's worst wake, and then the worst of its other requests if that is worse still.
func (r *Report) printWorst(w io.Writer) {
	slow := r.Slow(r.Headline)
	if len(slow) == 0 {
		return
	}
	fmt.Fprintln(w)
	if wakes := r.samples(r.Headline); len(wakes) > 0 {
		if worst := slices.MinFunc(wakes, slowestFirst); worst.IsSlow() && slowestFirst(*slow[0], worst) < 0 {
			r.printEvidence(w, "the worst wake", worst, slow)
		}
	}
	r.printEvidence(w, "the worst of all", *slow[0], slow)
}

func (r *Report) printEvidence(w io.Writer, title string, s Sample, slow []*Sample) {
	fmt.Fprintf(w, "%s, %s ms at %s: %s%s\n", title, number(s.WaitMS), s.At.Format(clock), s.What, s.explain())
	beside, missed := 0, 0
	for _, other := range slow {
		if s.Span().Has(other.At) || other.Span().Has(s.At) {
			if beside++; other.Miss != "" {
				missed++
			}
		}
	}
	fmt.Fprintf(w, "        meanwhile, with it: %d slow, of which %d missed; %s\n", beside, missed, s.Machine)
	lines := slices.DeleteFunc(slices.Clone(r.Logs), func(line LogLine) bool { return !s.Surroundings().Has(line.At) })
	stack, _, _ := strings.Cut(s.What, ",")
	telling := func(line LogLine) (score int) {
		for _, counts := range []bool{line.Level != "INFO" && line.Level != "DEBUG", strings.Contains(line.Text, stack)} {
			if counts {
				score++
			}
		}
		return score
	}
	slices.SortStableFunc(lines, func(a, b LogLine) int {
		return cmp.Or(telling(b)-telling(a), cmp.Compare(a.At.Sub(s.At).Abs(), b.At.Sub(s.At).Abs()))
	})
	for _, line := range lines[:min(len(lines), linesShown)] {
		fmt.Fprintf(w, "        %+d ms %s %s %.160s\n", line.At.Sub(s.At).Milliseconds(), line.Node, line.Level, line.Text)
	}
}
