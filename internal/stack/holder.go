package stack

import (
	"context"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/host"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/ledger"
)

// hasImagesFor goes by the later of two seals, this replica's and the sender's. A home may have left its
// images here and gone, before it could say that their seal has committed.
func (m *Manager) hasImagesFor(request relay) bool {
	id := request.Ask.ID
	state, err := m.Peek(id)
	if err == nil && state.Revision < request.Revision && len(request.Images) > 0 {
		return m.Runner.Has(id, host.Sealed{Parts: request.Images})
	}
	return err == nil && m.Keeper.HasImages(id, state.State)
}

// offerBeforeBoot precedes every claim, and returns errDeclined if that is to go ahead. Whoever chose this node
// may have missed the last seal, but a claim holds only on the revision that it names. So none spends images
// that are not here, until their holders have had the offer. Another owner has had it first.
func (m *Manager) offerBeforeBoot(ctx context.Context, ask Ask, state ledger.State) (reply, error) {
	if ask.Offered == state.Revision || !state.SleepsInImages() || m.Runner.Has(ask.ID, state.Sealed) {
		return reply{}, errDeclined
	}
	others := slices.DeleteFunc(m.otherReplicas(ask.ID), func(node peer.ID) bool { return node == state.Owner })
	return m.askRounds(ctx, relay{Ask: ask, Epoch: state.Epoch}, state, home.Holders(others))
}

// declineWithoutImages fails if this node owns a sleeping stack whose images only another replica has,
// as after it has left the replicas and come back. The others ask the owner first, and it would boot.
func (m *Manager) declineWithoutImages(ctx context.Context, id app.ID, state ledger.State) error {
	if state.Owner == m.self && state.SleepsInImages() && !m.Runner.Has(id, state.Sealed) && m.Keeper.FindHolder(ctx, id, state) != 0 {
		return declined(errLeaving)
	}
	return nil
}
