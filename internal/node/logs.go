package node

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
)

const (
	inheritLogCall = "log.inherit"
	// bequeathTimeout is ample for one file of a log.
	bequeathTimeout = 10 * time.Second
)

type bequest struct {
	ID   app.ID `cbor:"1,keyasint"`
	Text []byte `cbor:"2,keyasint"`
}

// bequeathLog copies a stack's log to the replica that takes this one's place. A log never holds up a drain.
func (n *node) bequeathLog(ctx context.Context, id app.ID, successor peer.ID) {
	ctx, cancel := context.WithTimeout(ctx, bequeathTimeout)
	defer cancel()
	text, err := n.host.Logs().Bequeath(ctx, id)
	if err == nil && len(text) > 0 {
		_, err = peer.Call[struct{}](ctx, n.cluster.Peers, successor, inheritLogCall, bequest{id, text})
	}
	if err != nil {
		n.logger.Warn("a stack's log was not handed over", "stack", id, "error", err)
	}
}

func (n *node) inheritLog(_ context.Context, _ peer.ID, b bequest) (struct{}, error) {
	if _, err := n.stacks.Peek(b.ID); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, n.host.Logs().Inherit(b.ID, b.Text)
}
