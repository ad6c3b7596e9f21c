package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/stack/home"
)

var errNoOffer = declined(errors.New("no offer was made"))

// offer is a wake that is being offered. Requests that come meanwhile go the same way,
// or this node's claim would race the standby's.
type offer struct {
	within   time.Duration
	requests int // guarded by Manager.mu
}

// offerToStandby has a sleeping stack woken on its standby, if that is clearly quicker. Else it returns a refusal.
func (m *Manager) offerToStandby(ctx context.Context, ask Ask, epoch uint64, delayHere func() time.Duration) (reply, error) {
	if !m.Keeper.HasCopied(ask.ID) || m.Active(ask.ID) {
		return reply{}, errNoOffer
	}
	current := m.notesOn(ask.ID).offer
	if current == nil {
		current = &offer{within: home.Signs{Stake: home.Asleep, Delay: delayHere()}.ToBeat()}
	}
	if current.within == 0 {
		return reply{}, errNoOffer
	}
	state, _ := m.Peek(ask.ID)
	standby := m.Keeper.StandbyOf(ask.ID, state.State)
	if standby == 0 {
		return reply{}, errNoOffer
	}
	m.note(ask.ID, func(n *notes) {
		if n.offer == nil {
			n.offer = current
		}
		current = n.offer
		current.requests++
	})
	defer m.note(ask.ID, func(n *notes) {
		if current.requests--; current.requests == 0 {
			n.offer = nil
		}
	})
	return m.relayTo(ctx, standby, relay{Ask: ask, Epoch: epoch, Terms: home.Terms{Above: home.AnyNode, Within: current.within}}, home.PatienceWithImage)
}
