package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/requests"
	"tidewell/internal/host/applog"
	"tidewell/internal/peer"
	"tidewell/internal/stack/usage"
)

const (
	inheritLogCall, inheritRequestsCall = "log.inherit", "requests.inherit"
	// bequeathTimeout is ample for one file of a log.
	bequeathTimeout = 10 * time.Second
)

type bequest struct {
	ID   app.ID `cbor:"1,keyasint"`
	Text []byte `cbor:"2,keyasint"`
}

func (n *node) startLogs() {
	peers := n.cluster.Peers
	n.requests = requests.NewRecorder(requests.Options{
		Logs: n.host.Requests(), Peers: peers, Holds: func(id app.ID) bool { return n.cluster.Groups.Holds(directory.GroupID(id)) },
		Refused: func(id app.ID, count int64) { n.stacks.Outbox.Add(id, usage.Amounts{usage.Refused: count}) },
	})
	peer.Handle(peers, inheritLogCall, n.inheritInto(n.host.Logs()))
	peer.Handle(peers, inheritRequestsCall, n.inheritInto(n.host.Requests()))
}

func (n *node) bequeathLogs(ctx context.Context, id app.ID, successor peer.ID) error {
	n.requests.Flush()
	return errors.Join(n.bequeathLog(ctx, n.host.Logs(), inheritLogCall, id, successor), n.bequeathLog(ctx, n.host.Requests(), inheritRequestsCall, id, successor))
}

// bequeathLog copies a stack's log to the replica that takes this one's place. Its failure holds up only a drain, whose operator means to give up the disk.
func (n *node) bequeathLog(ctx context.Context, logs *applog.Store, call string, id app.ID, successor peer.ID) error {
	ctx, cancel := context.WithTimeout(ctx, bequeathTimeout)
	defer cancel()
	text, err := logs.Bequeath(ctx, id)
	isRead := err == nil
	if isRead && len(text) > 0 {
		_, err = peer.Call[struct{}](ctx, n.cluster.Peers, successor, call, bequest{id, text})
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

func (n *node) inheritInto(logs *applog.Store) func(context.Context, peer.ID, bequest) (struct{}, error) {
	return func(_ context.Context, _ peer.ID, b bequest) (struct{}, error) {
		if _, err := n.stacks.Peek(b.ID); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, logs.Inherit(b.ID, b.Text)
	}
}
