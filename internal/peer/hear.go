package peer

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/wait"
)

// latePing is when a ping's answer is no longer the only sign of life that counts.
const latePing = 25 * time.Millisecond

var errHeard = errors.New("the node has sent something else")

// Hear is Ping, but takes anything that the node sends for an answer. On a node that is
// short of processors a ping waits behind all its other work, much of which sends messages.
func (t *Transport) Hear(ctx context.Context, id ID) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(latePing, func() {
		t.mu.RLock()
		c := t.current[id]
		t.mu.RUnlock()
		if c == nil {
			return
		}
		for reads := c.reads.Load(); wait.For(ctx, latePing); {
			if c.reads.Load() != reads {
				cancel(errHeard)
			}
		}
	}).Stop()
	if err := t.Ping(ctx, id); !errors.Is(context.Cause(ctx), errHeard) {
		return err
	}
	return nil
}
