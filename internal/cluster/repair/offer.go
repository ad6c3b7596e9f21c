package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

const offerCall, offerEndedCall, copyingCall = "repair.offer", "repair.offer-ended", "repair.copying"

// Why a move that would even out load was not begun.
var (
	errCopying  = errors.New("the stack's images are being copied")
	errDeclined = errors.New("the other node is no longer lighter, or has no room")
)

// evenOut makes a move that only evens out load.
func (r *Repairer) evenOut(ctx context.Context, id group.ID, j job) error {
	if err := r.offer(ctx, id, j); err != nil {
		return err
	}
	defer r.endOffer(j.Fresh)
	err := r.run(ctx, id, j)
	if err == nil {
		r.awaitNewLoads(id, j.Fresh)
	}
	return err
}

// offer returns nil once a node has promised to take this one's replica. An earlier release has no say.
// While a standby is being made, no replica knows what it will weigh.
func (r *Repairer) offer(ctx context.Context, id group.ID, j job) error {
	ctx, cancel := context.WithTimeout(ctx, leadTimeout)
	defer cancel()
	stack, _ := directory.StackOf(id)
	if r.isCopying(stack) {
		return errCopying
	}
	for _, voter := range slices.DeleteFunc(slices.Clone(j.members.Voters), func(id peer.ID) bool { return id == r.self }) {
		if copying, err := peer.Call[bool](ctx, r.Members.Peers, voter, copyingCall, stack); err != nil && !isUnserved(err) {
			return err
		} else if copying {
			return errCopying
		}
	}
	offer := placement.Offer{Stack: stack, Weight: r.WeightOf(stack), Load: r.Members.Acquaintances()[0].Load}
	accepted, err := peer.Call[bool](ctx, r.Members.Peers, j.Fresh, offerCall, offer)
	if accepted || isUnserved(err) {
		return nil
	}
	r.Members.Refresh(ctx, j.Fresh)
	return errors.Join(errDeclined, err)
}

func (r *Repairer) endOffer(to peer.ID) {
	ctx, cancel := context.WithTimeout(r.ctx, leadTimeout)
	defer cancel()
	_, _ = peer.Call[struct{}](ctx, r.Members.Peers, to, offerEndedCall, struct{}{}) // else the promise lapses
}

func (r *Repairer) isCopying(id app.ID) bool { return r.Copying != nil && r.Copying(id) }

func (r *Repairer) serveOffers() {
	promises := &placement.Promises{Arrived: func(id app.ID) (placement.Weight, bool) {
		return r.WeightOf(id), r.Groups.Holds(directory.GroupID(id))
	}}
	peer.Handle(r.Members.Peers, offerCall, func(_ context.Context, from peer.ID, offer placement.Offer) (bool, error) {
		giver, known := r.Members.Get(from)
		return known && promises.Accept(member.Neighbour{Node: giver, Sharers: r.Members.SharersOf(from)}, r.Members.Acquaintances()[0], r.SpareBytes(), offer, time.Now()), nil
	})
	peer.Handle(r.Members.Peers, offerEndedCall, func(_ context.Context, from peer.ID, _ struct{}) (struct{}, error) {
		promises.End(from)
		return struct{}{}, nil
	})
	peer.Handle(r.Members.Peers, copyingCall, func(_ context.Context, _ peer.ID, id app.ID) (bool, error) {
		return r.isCopying(id), nil
	})
}
