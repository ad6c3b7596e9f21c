package pace

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewell/internal/wait"
)

// A copy costs both ends far more than its turns at the disk say, and each node of a machine has turns of its own.
// So whole copies take the machine's turns too. See journal/design/repair-turns.md.
const (
	// copyCPU is how much of one core's time a turn is allotted while wakes keep coming.
	copyCPU = 200 * time.Millisecond
	// A copy takes one turn, and another for each turnBytes of its data, up to mostTurns.
	turnBytes, mostTurns = 256 << 10, 200
	// Beside a wake that has yet to answer, copies are so many times further apart.
	copySlowdown = 5
	// wakesComeFor is how long after one wake the next is expected.
	wakesComeFor = stillEvery + 3*time.Second
	// longestCopyWait bounds the wait of a copy that others keep overtaking. Each draws from half of it up, or all would go at once.
	longestCopyWait = 40 * time.Second
)

// AwaitCopy returns when a new replica may begin to leave or to arrive. While no stack of this disk wakes, that is at once.
func (s *Scheduler) AwaitCopy(ctx context.Context, bytes int64) {
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, longestCopyWait/2+rand.N(longestCopyWait/2))
	defer cancel()
	gap, turns := copyCPU/time.Duration(s.disk.processors.count), tag(min(1+max(bytes, 0)/turnBytes, mostTurns))
	for !s.disk.board.Load().takeCopyTurn(gap, turns, time.Now()) && wait.For(ctx, gap/2+rand.N(gap)) {
	}
}

// takeCopyTurn notes a copy's turns in place of a stack's tag, for the next to wait out.
func (b *board) takeCopyTurn(gap time.Duration, turns tag, now time.Time) bool {
	if now.Sub(b.wakeBesides(0, now)) < wakeTime {
		gap *= copySlowdown
	} else if now.Sub(b.timeOf(b.stillAt.Load(), now)) > wakesComeFor {
		return true
	}
	last := b.copiedAt.Load()
	return now.Sub(b.timeOf(last, now)) >= gap*time.Duration(tag(last)) && b.copiedAt.CompareAndSwap(last, b.encode(turns, now))
}
