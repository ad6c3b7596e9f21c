package stack

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
)

// comingChannel tells an entry that the sender is waking a stack for it.
const comingChannel = "stack.coming"

const (
	wakeDelayCall             = "stack.wake-delay"
	calmDelay, choicePatience = 20 * time.Millisecond, 15 * time.Millisecond
)

var errNoOffer = declined(errors.New("no offer was made"))

// offer is a wake that is being offered. Requests that come meanwhile go the same way,
// or this node's claim would race the other's.
type offer struct {
	within   time.Duration
	requests int // guarded by Manager.mu
	choose   sync.Once
	to       peer.ID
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
		current = &offer{within: here().ToBeat()}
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
	current.choose.Do(func() { current.to = m.quickestOf(ctx, round.Nodes) })
	return m.relayTo(ctx, current.to, relay{Ask: ask, Epoch: epoch, Terms: round.Terms}, round.Patience)
}

// equalFor names a node, if any, on which the stack would lose no more than here: the standby, or the other survivor if it must boot anyway.
func (m *Manager) equalFor(ask Ask, epoch uint64) home.Round {
	state, _ := m.Peek(ask.ID)
	if standby := m.Keeper.StandbyOf(ask.ID, state.State); standby != 0 {
		holders := []peer.ID{standby}
		if third := m.Keeper.ThirdOf(ask.ID, state.State); third != 0 {
			holders = append(holders, third)
		}
		return home.Round{Nodes: holders, Patience: home.PatienceWithImage, Terms: home.Terms{Above: home.AnyNode}}
	}
	survivors := slices.DeleteFunc(m.otherReplicas(ask.ID), func(node peer.ID) bool { return node == state.Owner })
	if ask.OwnerSilent && state.Open && state.Epoch == epoch && state.Owner != m.self {
		return home.Round{Nodes: survivors, Patience: home.PatienceAsleep} // a claim here would wait for it too
	}
	return home.Round{}
}

// quickestOf takes the first node that answers with next to no delay, or else the one with the least.
func (m *Manager) quickestOf(ctx context.Context, nodes []peer.ID) peer.ID {
	if len(nodes) == 1 {
		return nodes[0]
	}
	var mu sync.Mutex
	best, least := nodes[0], time.Duration(math.MaxInt64)
	calm := peer.FirstToAgree(ctx, nodes, choicePatience, func(ctx context.Context, node peer.ID) bool {
		delay, err := peer.Call[time.Duration](ctx, m.Peers, node, wakeDelayCall, struct{}{})
		mu.Lock()
		defer mu.Unlock()
		if err == nil && delay < least {
			best, least = node, delay
		}
		return err == nil && delay < calmDelay
	})
	mu.Lock()
	defer mu.Unlock()
	return cmp.Or(calm, best)
}

func (m *Manager) serveWakeDelay(context.Context, peer.ID, struct{}) (time.Duration, error) {
	return m.Pace.WakeDelay(), nil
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
