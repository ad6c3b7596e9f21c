package stack

import (
	"context"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/host"
	"tidewell/internal/stack/ledger"
)

const holdsCall = "stack.holds"

func (m *Manager) hasImages(id app.ID, state ledger.State) bool {
	return sleepsInImages(state) && m.Runner.Has(id, state.Sealed)
}

func sleepsInImages(state ledger.State) bool {
	return !state.Open && slices.ContainsFunc(app.Parts, state.HasImage)
}

// hasImagesFor goes by the later of two seals, this replica's and the sender's. A home may have left its
// images here and gone, before it could say that their seal has committed.
func (m *Manager) hasImagesFor(request relay) bool {
	id := request.Ask.ID
	state, err := m.Peek(id)
	if err == nil && state.Revision < request.Revision && len(request.Images) > 0 {
		return m.Runner.Has(id, host.Sealed{Parts: request.Images})
	}
	return err == nil && m.hasImages(id, state)
}

// offerBeforeBoot precedes every claim, and returns errDeclined if that is to go ahead. Whoever chose this node
// may have missed the last seal, but a claim holds only on the revision that it names. So none spends images
// that are not here, until their holders have had the offer. Another owner has had it first.
func (m *Manager) offerBeforeBoot(ctx context.Context, ask Ask, state ledger.State) (reply, error) {
	if ask.Offered == state.Revision || !sleepsInImages(state) || m.Runner.Has(ask.ID, state.Sealed) {
		return reply{}, errDeclined
	}
	others := slices.DeleteFunc(m.otherReplicas(ask.ID), func(node peer.ID) bool { return node == state.Owner })
	return m.relayToHolder(ctx, others, relay{Ask: ask, Epoch: state.Epoch}, state)
}

// holdsQuestion asks a replica whether it has these images.
type holdsQuestion struct {
	ID     app.ID      `cbor:"1,keyasint"`
	Sealed host.Sealed `cbor:"2,keyasint"`
}

// serveHolds leaves kept files aside: a wake fetches those that it lacks.
func (m *Manager) serveHolds(_ context.Context, _ peer.ID, q holdsQuestion) (bool, error) {
	return m.Groups.Holds(directory.GroupID(q.ID)) && !m.hasLeft(q.ID) && m.Runner.CanOpen(q.ID, q.Sealed), nil
}

// findHolder returns another replica that has the images and may wake them, or 0.
func (m *Manager) findHolder(ctx context.Context, id app.ID, state ledger.State) peer.ID {
	return firstToAgree(ctx, m.otherReplicas(id), patienceAsleep, func(ctx context.Context, node peer.ID) bool {
		holds, _ := peer.Call[bool](ctx, m.Peers, node, holdsCall, holdsQuestion{id, state.Sealed})
		return holds
	})
}

// declineWithoutImages fails if this node owns a sleeping stack whose images only another replica has,
// as after it has left the replicas and come back. The others ask the owner first, and it would boot.
func (m *Manager) declineWithoutImages(ctx context.Context, id app.ID, state ledger.State) error {
	if state.Owner == m.self && sleepsInImages(state) && !m.Runner.Has(id, state.Sealed) && m.findHolder(ctx, id, state) != 0 {
		return declined(errLeaving)
	}
	return nil
}
