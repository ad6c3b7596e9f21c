package epoch

import (
	"cmp"
	"context"
	"time"
)

// maxLead is how long a round that ran ahead covers output. No promise rests on it. It bounds
// how old a stream's message can be, since the clock is the one input that cannot be counted.
const maxLead = 250 * time.Millisecond

// Lead is a round of the gate that began before the output which it covers.
//
// A stack that gets no input after a round began can say only what it could have said at that
// moment, had it been faster. To its clients, that is an answer that left in time and was slow
// on the way. journal/design/gate.md has the whole argument.
type Lead struct {
	began   time.Time
	entries uint64 // the epoch's, when the round began
}

// RunAhead runs the gate's round while the app works. It returns nil if that fails, or if input could come by another way.
func (e *Epoch) RunAhead(ctx context.Context) *Lead {
	began := time.Now()
	if entries, alone := e.seclusion(); alone && e.tenure.Confirm(ctx) == nil {
		return &Lead{began: began, entries: entries}
	}
	return nil
}

// Confirm is the gate for output that the given round, if not nil, may cover.
func (e *Epoch) Confirm(ctx context.Context, ahead *Lead) error {
	if err := e.settleSyncs(ctx); err != nil {
		return cmp.Or(e.tenure.Confirm(ctx), err) // that the epoch is over says more
	}
	if ahead != nil && time.Since(ahead.began) < maxLead {
		if entries, alone := e.seclusion(); alone && entries == ahead.entries && e.tenure.Undisputed() {
			return nil
		}
	}
	return e.tenure.Confirm(ctx)
}

// seclusion returns how many visits have ever entered, and whether a single one is the stack's only source of input.
func (e *Epoch) seclusion() (entries uint64, alone bool) {
	entries, inside := e.node.Visits()
	return entries, inside == 1 && !e.calledOut.Load()
}
