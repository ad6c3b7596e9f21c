package repair

import (
	"context"
	"errors"
	"slices"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

const notMovingCall = "repair.not-moving"

var errMayBeMoving = errors.New("another voter may be moving its replica")

type moversQuery struct {
	Group group.ID `cbor:"1,keyasint"`
	Index uint64   `cbor:"2,keyasint"` // of the members that are meant
}

// successorIn returns the one of the nodes that this one is moving its replica to, or zero. A restart forgets it.
func (r *Repairer) successorIn(id group.ID, nodes []peer.ID) peer.ID {
	if successor, ok := r.successors.Load(id); ok && slices.Contains(nodes, successor.(peer.ID)) {
		return successor.(peer.ID)
	}
	return 0
}

// confirmNoMover succeeds once every voter has said that the move is not its own.
func (r *Repairer) confirmNoMover(ctx context.Context, id group.ID, members group.Members) error {
	if peer.FirstToAgree(ctx, members.Voters, leadTimeout, func(ctx context.Context, voter peer.ID) bool {
		notMoving, _ := peer.Call[bool](ctx, r.Members.Peers, voter, notMovingCall, moversQuery{id, members.Index})
		return !notMoving
	}) != 0 {
		return errMayBeMoving
	}
	return nil
}

func (r *Repairer) serveNotMoving(_ context.Context, _ peer.ID, query moversQuery) (bool, error) {
	members, err := r.Groups.Members(query.Group)
	return err == nil && members.Index == query.Index && r.successorIn(query.Group, members.Voters) == 0, err
}
