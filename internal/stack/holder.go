package stack

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/deadline"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/wait"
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

// offerBeforeBoot precedes every claim, and returns an error that allowsBoot if that is to go ahead. Whoever chose this node
// may have missed the last seal, but a claim holds only on the revision that it names. So none spends images
// that are not here, until their holders have had the offer. Another owner has had it first, and has it again if it may be late.
func (m *Manager) offerBeforeBoot(ctx context.Context, ask Ask, state ledger.State) (reply, error) {
	got, err := m.offerToHolders(ctx, ask, state)
	ownerMayBeLate := ask.OwnerSilent || time.Since(m.startedAt) < home.StartSkew
	if !allowsBoot(err) || !ownerMayBeLate || !m.lacksImages(ask.ID, state) || !slices.Contains(m.otherReplicas(ask.ID), state.Owner) {
		return got, err
	}
	if got, err = m.askSoleHolder(ctx, ask, state); !allowsBoot(err) || refusalOf(err) == home.Silent {
		return got, err
	}
	ask.Offered = 0 // it may have passed the images on meanwhile
	return m.offerToHolders(ctx, ask, state)
}

func allowsBoot(err error) bool { return refusalOf(err) != 0 && refusalOf(err) != home.Waiting }

// excuseClaim has a claim count as waiting for a quorum, until this node is shown to be at fault:
// it has the processors, a quorum of the others answers and can write, and yet the claim does not commit.
func (s *session) excuseClaim() (claimed func(error)) {
	const proofs, firstLook, starved = 6, deadline.Claim / 4, compareEvery / 2
	m := s.manager
	excuse := func(is bool) { m.note(s.ID, func(n *notes) { n.awaitsQuorum = is }) }
	excuse(true)
	stop := watchFrom(s.Context(), time.Now().Add(firstLook), func(ctx context.Context) {
		for shown := 0; shown < proofs; {
			if late := oversleep(ctx, compareEvery); ctx.Err() != nil {
				return
			} else if late < starved && m.othersCouldCommit(ctx, s.ID) {
				shown++
			}
		}
		excuse(false)
	})
	return func(err error) {
		if stop(); !errors.Is(err, ledger.ErrNoQuorum) {
			excuse(false)
		}
	}
}

// othersCouldCommit asks each replica through all of them, since only this node's link to one may be cut.
func (m *Manager) othersCouldCommit(ctx context.Context, id app.ID) bool {
	quick := slices.DeleteFunc(m.otherReplicas(id), func(node peer.ID) bool {
		return !m.anyBeats(ctx, m.otherReplicas(id), diskQuestion{Probe: true, Onward: node}, deadline.Claim/4)
	})
	return len(quick) > len(m.Replicas(id))/2
}

func (m *Manager) lacksImages(id app.ID, state ledger.State) bool {
	return state.SleepsInImages() && !m.Runner.Has(id, state.Sealed)
}

// askSoleHolder waits for an owner that is only slow, or a little later to start than this node.
// On a busy machine, one that starts can take itself for stuck.
func (m *Manager) askSoleHolder(ctx context.Context, ask Ask, state ledger.State) (reply, error) {
	for {
		got, err := m.relayTo(ctx, state.Owner, relay{Ask: ask, Epoch: state.Epoch}, home.PatienceSoleHolder)
		notReady := refusalOf(err) == home.Silent || refusalOf(err) == home.Declined && errors.Is(err, life.ErrStuck)
		if !notReady || time.Since(m.startedAt) >= home.StartSkew {
			return got, err
		} else if !wait.For(ctx, home.PatienceWithImage) {
			return reply{}, ctx.Err()
		}
	}
}

func (m *Manager) offerToHolders(ctx context.Context, ask Ask, state ledger.State) (reply, error) {
	if ask.Offered == state.Revision || !m.lacksImages(ask.ID, state) {
		return reply{}, errDeclined
	}
	others := slices.DeleteFunc(m.otherReplicas(ask.ID), func(node peer.ID) bool { return node == state.Owner })
	return m.askRounds(ctx, relay{Ask: ask, Epoch: state.Epoch}, state, home.Holders(append(others, m.successors(ask.ID)...)))
}

// declineWithoutImages fails if this node owns a sleeping stack whose images only another replica has,
// as after it has left the replicas and come back. The others ask the owner first, and it would boot.
func (m *Manager) declineWithoutImages(ctx context.Context, id app.ID, state ledger.State) error {
	if state.Owner == m.self && m.lacksImages(id, state) && m.Keeper.FindHolder(ctx, id, state) != 0 {
		return declined(errLeaving)
	}
	return nil
}
