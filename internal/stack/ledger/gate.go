package ledger

import (
	"context"
	"fmt"
	"sync"
	"tidewell/internal/variant"

	"tidewell/internal/wait"
)

// maxOpenConfirms is how many confirmations run at once. Further callers share the next
// one, or under load they would all queue for the lock of the stack's log.
const maxOpenConfirms = 2

// gate lets many callers share a confirmation that begins after they have all asked.
type gate struct {
	mu   sync.Mutex
	open int
	next *sharedConfirm // has not begun; nil unless all confirmations are open
}

type sharedConfirm struct {
	done chan struct{}
	err  error
}

func (t *Tenure) passGate(ctx context.Context) error {
	g := &t.gate
	g.mu.Lock()
	if g.open < maxOpenConfirms && (!variant.OneRound || g.open == 0) {
		g.open++
		g.mu.Unlock()
		err := t.confirm(ctx)
		if waiting := g.takeNext(); waiting != nil {
			go t.confirmShared(waiting)
		}
		return err
	}
	if g.next == nil {
		g.next = &sharedConfirm{done: make(chan struct{})}
	}
	shared := g.next
	g.mu.Unlock()
	if err := wait.On(ctx, shared.done); err != nil {
		return fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	return shared.err
}

func (t *Tenure) confirmShared(shared *sharedConfirm) {
	for ; shared != nil; shared = t.gate.takeNext() {
		shared.err = t.confirm(context.Background()) // which ends with the tenure
		close(shared.done)
	}
}

// takeNext ends one confirmation, and returns the one that must take its place, if any.
func (g *gate) takeNext() *sharedConfirm {
	g.mu.Lock()
	defer g.mu.Unlock()
	next := g.next
	if g.next = nil; next == nil {
		g.open--
	}
	return next
}
