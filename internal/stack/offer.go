package stack

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
)

// comingChannel tells an entry that the sender is waking a stack for it.
const comingChannel = "stack.coming"

var errNoOffer = declined(errors.New("no offer was made"))

// offer is a wake that is being offered. Requests that come meanwhile go the same way,
// or this node's claim would race the other's.
type offer struct {
	within   time.Duration
	requests int // guarded by Manager.mu
}

// wakeSigns says how well this node would do a wake.
func (m *Manager) wakeSigns() home.Signs {
	delay, stolen := m.Pace.WakeDelays()
	return home.Signs{Stake: home.Asleep, Delay: delay, Stolen: stolen}
}

// offerWake has a stack that does not run here woken on an equal of this node's, if that is clearly quicker. Else it returns a refusal.
func (m *Manager) offerWake(ctx context.Context, ask Ask, epoch uint64, here func() home.Signs) (reply, error) {
	if !m.Keeper.HasCopied(ask.ID) && !ask.OwnerSilent || m.Active(ask.ID) {
		return reply{}, errNoOffer
	}
	current := m.notesOn(ask.ID).offer
	if current == nil {
		signs := here()
		if !m.Keeper.HasCopied(ask.ID) { // so it is a takeover
			signs.Delay += m.Pace.BootWait()
		}
		current = &offer{within: signs.ToBeat()}
	}
	if current.within == 0 {
		return reply{}, errNoOffer
	}
	round := m.equalFor(ask, epoch)
	if len(round.Nodes) == 0 {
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
	round.Within = current.within
	return m.relayTo(ctx, round.Nodes[0], relay{Ask: ask, Epoch: epoch, Terms: round.Terms}, round.Patience)
}

// equalFor names a node, if any, on which the stack would lose no more than here: the standby, or the other survivor if it must boot anyway.
func (m *Manager) equalFor(ask Ask, epoch uint64) home.Round {
	state, _ := m.Peek(ask.ID)
	if standby := m.Keeper.StandbyOf(ask.ID, state.State); standby != 0 {
		return home.Round{Nodes: []peer.ID{standby}, Patience: home.PatienceWithImage, Terms: home.Terms{Above: home.AnyNode}}
	}
	survivors := slices.DeleteFunc(m.otherReplicas(ask.ID), func(node peer.ID) bool { return node == state.Owner })
	if ask.OwnerSilent && state.Open && state.Epoch == epoch && state.Owner != m.self {
		return home.Round{Nodes: survivors, Patience: home.PatienceAsleep} // a claim here would wait for it too
	}
	return home.Round{}
}

// tellEntry lets an entry that has asked another node connect to this one during the wake, and not after it.
func (m *Manager) tellEntry(ask Ask) {
	if ask.isRelayed && ask.Entry != 0 && ask.Entry != m.self && !m.Active(ask.ID) {
		TellComing(m.Peers, ask.Entry)
	}
}

// TellComing says that this node is about to answer one of the entry's asks.
func TellComing(peers *peer.Transport, entry peer.ID) { peers.Send(entry, comingChannel, nil) }

// OnComing has prepare called for each TellComing. It must not block.
func OnComing(peers *peer.Transport, prepare func(home peer.ID)) {
	peers.OnMessage(comingChannel, func(from peer.ID, _ []byte) { prepare(from) })
}
