package machine

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"tidewell/internal/wait"
)

const recordGap = 200 * time.Millisecond

// Recorder reads the machine's totals a few times a second, so that a stall can be explained afterwards.
type Recorder struct {
	mu       sync.Mutex
	readings []reading
}

type reading struct {
	at   time.Time
	late time.Duration // after its timer
	Totals
	cpuWait, diskWait, memoryWait time.Duration // for which some task has waited, if the kernel says
}

// Run records the machine and the disk that holds dir, until ctx ends.
func (r *Recorder) Run(ctx context.Context, dir string) {
	for ok, due := true, time.Now(); ok; ok = wait.For(ctx, recordGap) {
		now := reading{time.Now(), time.Since(due), ReadTotals(dir), stalled("cpu"), stalled("io"), stalled("memory")}
		r.mu.Lock()
		r.readings = append(r.readings, now)
		r.mu.Unlock()
		due = time.Now().Add(recordGap)
	}
}

func stalled(resource string) time.Duration {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if stats, err := fs.PSIStatsForResource(resource); err == nil && stats.Some != nil {
			return time.Duration(stats.Some.Total) * time.Microsecond
		}
	}
	return 0
}

// Describe says what the machine did between the nearest readings around two times. A late reading shows that this program stood still too.
func (r *Recorder) Describe(from, to time.Time) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := func(t time.Time) int {
		i, _ := slices.BinarySearchFunc(r.readings, t, func(x reading, t time.Time) int { return x.at.Compare(t) })
		return i
	}
	first, last := max(next(from)-1, 0), min(next(to), len(r.readings)-1)
	if first >= last {
		return ""
	}
	var late time.Duration
	for i := first; i < last; i++ {
		late = max(late, r.readings[i+1].at.Sub(r.readings[i].at)-recordGap)
	}
	a, b := r.readings[first], r.readings[last]
	span, used := b.at.Sub(a.at), b.Minus(a.Totals)
	return fmt.Sprintf("in %d ms: %.1f cores busy, steal %d ms, disk %d MB; waits for CPU %d ms, disk %d, memory %d; the client paused %d ms",
		span.Milliseconds(), used.Busy.Seconds()/span.Seconds(), used.Steal.Milliseconds(), used.DiskBytes>>20,
		(b.cpuWait - a.cpuWait).Milliseconds(), (b.diskWait - a.diskWait).Milliseconds(), (b.memoryWait - a.memoryWait).Milliseconds(), late.Milliseconds())
}
