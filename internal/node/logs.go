package node

import (
	"context"
	"errors"
	"fmt"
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

// bequeathLog copies a stack's log to the replica that takes this one's place. Its failure holds up only a drain, whose operator means to give up the disk.
func (n *node) bequeathLog(ctx context.Context, id app.ID, successor peer.ID) error {
	ctx, cancel := context.WithTimeout(ctx, bequeathTimeout)
	defer cancel()
	text, err := n.host.Logs().Bequeath(ctx, id)
	isRead := err == nil
	if isRead && len(text) > 0 {
		_, err = peer.Call[struct{}](ctx, n.cluster.Peers, successor, inheritLogCall, bequest{id, text})
	}
	if err == nil {
		return nil
	}
	n.logger.Warn("a stack's log was not handed over", "stack", id, "error", err)
	if remote, ok := errors.AsType[*peer.RemoteError](err); !isRead || ok && remote.Unserved || !n.cluster.Members.Self().Draining {
		return nil
	}
	return fmt.Errorf("copy its log to %s: %w", n.cluster.Members.Name(successor), err)
}

func (n *node) inheritLog(_ context.Context, _ peer.ID, b bequest) (struct{}, error) {
	if _, err := n.stacks.Peek(b.ID); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, n.host.Logs().Inherit(b.ID, b.Text)
}
