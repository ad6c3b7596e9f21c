package pace

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

// A virtual machine's host may keep its processors waiting, which slows every step of a wake. It tends to go on
// for a while, and the standby has another host. The figures are from journal/design/stolen-processors.md.
const (
	stealGap = time.Second
	// stealMemory is the weight that a reading keeps after each later one.
	stealMemory = 0.6
	// stolenWakeDelay is what a wake loses when the processors wait as long as they work.
	stolenWakeDelay = 200 * time.Millisecond
	// leastWorkTicks, a tenth of a core, keeps one stolen tick of an idle machine from counting for much.
	leastWorkTicks = 10
)

// steal is the delay that the host has lately been worth to a wake.
type steal struct{ delay atomic.Int64 }

// WatchSteal keeps WakeDelay up to date with the machine's host, until ctx ends.
func (s *Scheduler) WatchSteal(ctx context.Context) { s.steal.watch(ctx, "/") }

func (s *steal) watch(ctx context.Context, root string) {
	var lateWork, lateStolen float64
	for work, stolen := readTicks(root); wait.For(ctx, wait.Beat(stealGap)); {
		workBefore, stolenBefore := work, stolen
		work, stolen = readTicks(root)
		lateWork = stealMemory*lateWork + float64(max(work-workBefore, leastWorkTicks))
		lateStolen = stealMemory*lateStolen + float64(max(stolen-stolenBefore, 0))
		s.delay.Store(int64(lateStolen / lateWork * float64(stolenWakeDelay)))
	}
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
