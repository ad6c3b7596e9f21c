package peer

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/wait"
)

const pingCall = "peer.ping"

// Ping returns nil if the node is up and serving. It fails at once if the node's
// process is gone; give ctx a deadline for one that is paused or cut off.
func (t *Transport) Ping(ctx context.Context, id ID) error { return t.ping(ctx, id, Call[bool]) }

// PingAnyWay is Ping by Reach, so it says nothing about the link between the two nodes.
func (t *Transport) PingAnyWay(ctx context.Context, id ID) error { return t.ping(ctx, id, Reach[bool]) }

func (t *Transport) ping(ctx context.Context, id ID, call func(context.Context, *Transport, ID, string, any) (bool, error)) error {
	ready, err := call(ctx, t, id, pingCall, struct{}{})
	if err == nil && !ready {
		return unreachable(id, errStarting)
	}
	return err
}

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
