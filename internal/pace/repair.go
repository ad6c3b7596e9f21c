package pace

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewell/internal/wait"
)

// Most replicas are too small for their bytes to take turns, yet each costs both ends files, syncs and an election.
// So the copies themselves take turns. See journal/design/repair-turns.md.
const (
	// copyCPU is how much of one core's time each copy is allotted while wakes keep coming. It uses about a tenth.
	copyCPU = 200 * time.Millisecond
	// Beside a wake that has yet to answer, copies are so many times further apart.
	copySlowdown = 5
	// wakesComeFor is how long after one wake the next is expected.
	wakesComeFor = stillEvery + 3*time.Second
	// longestCopyWait bounds the wait of a copy that others keep overtaking.
	longestCopyWait = 10 * time.Second
)

// AwaitCopy returns when a new replica may begin to leave or to arrive. While no stack of this disk wakes, that is at once.
func (s *Scheduler) AwaitCopy(ctx context.Context) {
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, longestCopyWait)
	defer cancel()
	gap := copyCPU / time.Duration(s.disk.processors.count)
	for !s.disk.board.Load().takeCopyTurn(gap, time.Now()) && wait.For(ctx, gap/2+rand.N(gap)) {
	}
}

func (b *board) takeCopyTurn(gap time.Duration, now time.Time) bool {
	if now.Sub(b.wakeBesides(0, now)) < wakeTime {
		gap *= copySlowdown
	} else if now.Sub(b.timeOf(b.stillAt.Load(), now)) > wakesComeFor {
		return true
	}
	last := b.copiedAt.Load()
	return now.Sub(b.timeOf(last, now)) >= gap && b.copiedAt.CompareAndSwap(last, b.encode(0, now))
}
