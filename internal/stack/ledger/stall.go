package ledger

import (
	"context"

	"tidewell/internal/wait"
)

// OnStall has bears asked, in each round of a stall, whether the tenure is to go on. Without it a stall ends the tenure.
// Nothing is committed or confirmed meanwhile, so to go on risks nothing.
func (t *Tenure) OnStall(bears func(cause error) bool) { t.bears.Store(&bears) }

func (t *Tenure) stall(cause error) {
	if bears := t.bears.Load(); bears == nil || !(*bears)(cause) {
		t.end(cause)
	}
}

// AwaitRecovery returns nil once a quorum has confirmed the epoch, and no record is stuck.
func (t *Tenure) AwaitRecovery(ctx context.Context) error {
	for t.stuck.Load() && t.ctx.Err() == nil && wait.For(ctx, retryPause) {
	}
	return t.confirm(ctx)
}
