// Package uptime keeps the stretches of a node's clock that the node has not lived through:
// its downtime, and jumps ahead. A lone node cannot tell those two apart.
package uptime

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

const (
	format    statefile.Format = "tidewell uptime 1"
	saveEvery                  = 10 * time.Minute
	// A shorter gap is a clock's ordinary correction, and a longer one would overflow a sum.
	shortestGap, longestGap = time.Minute, 100 * 365 * 24 * time.Hour
	mostGaps                = 256
)

// gap is between two readings of the clock.
type gap struct{ FromMS, ToMS int64 }

type record struct {
	SeenMS int64
	Gaps   []gap // oldest first
}

// Log is safe for concurrent use.
type Log struct {
	path string
	wall func() time.Time

	mu     sync.Mutex
	record record
	looked time.Time // for its monotonic reading
}

// Open goes on from a file. If that cannot be read, no earlier time counts as lived through.
func Open(path string, wall func() time.Time) *Log {
	l := &Log{path: path, wall: wall, looked: time.Now()}
	if err := format.Load(path, &l.record); errors.Is(err, fs.ErrNotExist) {
		l.record = record{SeenMS: wall().UnixMilli()}
	} else if err != nil {
		l.record = record{}
	}
	return l
}

// Run keeps the file up to date until ctx ends.
func (l *Log) Run(ctx context.Context, logger *slog.Logger) {
	for ok := true; ok; ok = wait.For(ctx, saveEvery) {
		if err := format.Save(l.path, l.look()); err != nil {
			logger.Debug("uptime was not saved, so points may stay longer", "error", err)
		}
	}
}

func (l *Log) look() record {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, now := &l.record, time.Now()
	next := gap{r.SeenMS + now.Sub(l.looked).Milliseconds(), l.wall().UnixMilli()}
	if span(next.FromMS, next.ToMS) >= shortestGap {
		if r.Gaps = append(slices.Clone(r.Gaps), next); len(r.Gaps) > mostGaps {
			r.Gaps[1].FromMS -= r.Gaps[0].ToMS - r.Gaps[0].FromMS
			r.Gaps = r.Gaps[1:]
		}
	}
	r.SeenMS, l.looked = next.ToMS, now
	return *r
}

// Unseen returns how far the clock has gone beyond the time lived, within the last period of that.
func (l *Log) Unseen(period time.Duration) (unseen time.Duration) {
	r := l.look()
	atMS := r.SeenMS
	for _, g := range slices.Backward(r.Gaps) {
		if period -= span(g.ToMS, atMS); period < 0 {
			break
		}
		unseen, atMS = min(unseen+span(g.FromMS, g.ToMS), longestGap), g.FromMS
	}
	return unseen
}

func span(fromMS, toMS int64) time.Duration {
	return time.Duration(min(max(toMS-fromMS, 0), longestGap.Milliseconds())) * time.Millisecond
}
