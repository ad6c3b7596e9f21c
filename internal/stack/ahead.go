package stack

import (
	"cmp"
	"context"
	"time"
)

// maxLead is how long a round that ran ahead covers output. No promise rests on it. It bounds
// how old a stream's message can be, since the clock is the one input that cannot be counted.
const maxLead = 250 * time.Millisecond

// lead is a round of the gate that began before the output which it covers.
//
// A stack that gets no input after a round began can say only what it could have said at that
// moment, had it been faster. To its clients, that is an answer that left in time and was slow
// on the way. journal/design/gate.md has the whole argument.
type lead struct {
	began   time.Time
	entries uint64 // the session's, when the round began
}

// ConfirmAhead runs the gate's round while the app works. Call it only once all that this pass
// will ever send to the stack has reached this node, and not at the same time as Confirm.
// It does nothing if input could come by another way.
func (p *Pass) ConfirmAhead(ctx context.Context) {
	began := time.Now()
	if entries, alone := p.session.seclusion(); alone && p.session.tenure.Confirm(ctx) == nil {
		p.lead = &lead{began: began, entries: entries}
	}
}

// Confirm is the gate. Call it after reading output, and pass the output on only if it returns nil.
func (p *Pass) Confirm(ctx context.Context) error { return p.session.confirm(ctx, p.lead) }

// confirm is the gate for output that the given round, if not nil, may cover.
func (s *session) confirm(ctx context.Context, ahead *lead) error {
	if err := s.settleSyncs(ctx); err != nil {
		return cmp.Or(s.tenure.Confirm(ctx), err) // that the epoch is over says more
	}
	if ahead != nil && time.Since(ahead.began) < maxLead {
		if entries, alone := s.seclusion(); alone && entries == ahead.entries && s.tenure.Undisputed() {
			return nil
		}
	}
	return s.tenure.Confirm(ctx)
}

// seclusion returns how many users have ever entered, and whether a single one is the stack's only source of input.
func (s *session) seclusion() (entries uint64, alone bool) {
	now := s.turnstile.read()
	return now.entries, now.users == 1 && !s.calledOut.Load()
}
