package peer

import (
	"context"
	"errors"
)

// relayCall carries another call to a third node, and from there to its goal.
const relayCall = "peer.relay-call"

type relayedRequest struct {
	From ID     `cbor:"1,keyasint"`
	To   ID     `cbor:"2,keyasint"`
	Name string `cbor:"3,keyasint"`
	Body []byte `cbor:"4,keyasint"`
}

// relayedReply is the goal's. With no Kind it says that a node on the way does not relay calls, so that nothing has run.
type relayedReply struct {
	Kind frameKind `cbor:"1,keyasint,omitempty"`
	Body []byte    `cbor:"2,keyasint,omitempty"`
}

func (t *Transport) callByWayOf(ctx context.Context, hop, to ID, request frame) (frame, error) {
	reply, err := t.passCall(ctx, hop, relayedRequest{t.opts.Self, to, request.name, request.body})
	switch {
	case err != nil && ctx.Err() != nil:
		return frame{}, ctx.Err()
	case err != nil:
		return frame{}, unreachable(to, err)
	case reply.Kind == 0:
		return t.lockedConn(to).roundTrip(ctx, request)
	}
	return frame{kind: reply.Kind, body: reply.Body}, nil
}

func (t *Transport) passCall(ctx context.Context, next ID, request relayedRequest) (relayedReply, error) {
	reply, err := CallDirect[relayedReply](ctx, t, next, relayCall, request)
	if remote, ok := errors.AsType[*RemoteError](err); ok && remote.Unserved {
		return relayedReply{}, nil
	}
	return reply, err
}

func (t *Transport) serveRelayedCall(ctx context.Context, before ID, request relayedRequest) (relayedReply, error) {
	if request.To != t.opts.Self {
		t.relayed.Add(1)
		defer t.relayed.Add(-1)
		return t.passCall(ctx, request.To, request)
	}
	t.Detour(request.From, before) // the handler may call back
	reply := t.serve(ctx, request.From, frame{kind: kindRequest, name: request.Name, body: request.Body})
	return relayedReply{reply.kind, reply.body}, nil
}
