package pace

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

// A virtual machine's host may keep its processors waiting, which slows every step of a wake. It tends to go on
// for a while, and the standby has another host. The figures are from journal/design/stolen-processors.md.
const (
	stealGap = time.Second
	// stealMemory is the time in which a tick's weight falls to a third or so.
	stealMemory = 2 * time.Second
	// stolenWakeDelay is what a wake loses when the processors wait as long as they work.
	stolenWakeDelay = 200 * time.Millisecond
	// leastWorkTicks a second, a tenth of a core, keep one stolen tick of an idle machine from counting for much.
	leastWorkTicks = 10
)

// steal knows for how long the processors have lately waited for the host, over the time that they have worked.
// Only the beat changes it, so nodes that share a machine agree.
type steal struct{ last atomic.Pointer[stealReading] }

type stealReading struct {
	root                 string
	at                   time.Time
	work, stolen         int64 // since the boot
	lateWork, lateStolen float64
}

// WatchSteal keeps the Scheduler up to date with the machine's host, until ctx ends.
func (s *Scheduler) WatchSteal(ctx context.Context) { s.steal.watch(ctx, "/") }

func (s *steal) watch(ctx context.Context, root string) {
	r := stealReading{root: root, at: time.Now(), lateWork: leastWorkTicks}
	for r.work, r.stolen = readTicks(root); wait.For(ctx, wait.Beat(stealGap)); {
		r = r.next()
		s.last.Store(new(r))
	}
}

func (r stealReading) next() stealReading {
	work, stolen := readTicks(r.root)
	elapsed := time.Since(r.at).Seconds()
	keep := math.Exp(-elapsed / stealMemory.Seconds())
	return stealReading{
		root: r.root, at: time.Now(), work: work, stolen: stolen,
		lateWork:   keep*r.lateWork + max(float64(work-r.work), leastWorkTicks*elapsed),
		lateStolen: keep*r.lateStolen + float64(max(stolen-r.stolen, 0)),
	}
}

// lately is as of the last beat, and costs nothing.
func (s *steal) lately() float64 {
	if r := s.last.Load(); r != nil {
		return r.lateStolen / r.lateWork
	}
	return 0
}

// now reads the counters, unless the machine has never had a tick stolen.
func (s *steal) now() float64 {
	if r := s.last.Load(); r != nil && r.stolen > 0 {
		fresh := r.next()
		return fresh.lateStolen / fresh.lateWork
	}
	return 0
}

// readTicks returns for how long all processors have worked, and have waited for the host.
func readTicks(root string) (work, stolen int64) {
	const user, nice, system, irq, softIRQ, steal = 1, 2, 3, 6, 7, 8
	line, _, _ := strings.Cut(readFile(root, "proc/stat"), "\n")
	ticks := strings.Fields(line)
	if len(ticks) <= steal {
		return 0, 0
	}
	for _, column := range []int{user, nice, system, irq, softIRQ} {
		work += number(ticks[column])
	}
	return work, number(ticks[steal])
}
