package stack

import (
	"context"
	"time"
)

// offerAbove is the expected delay at which a home offers a wake to its standby. Below it,
// the round trip and the standby's colder caches would cost as much as they save.
const offerAbove = 100 * time.Millisecond

// offer is a wake that is being offered. Requests that come meanwhile go the same way,
// or this node's claim would race the standby's.
type offer struct {
	within   time.Duration
	requests int // guarded by Manager.mu
}

// offerToStandby has a sleeping stack woken on its standby, if this node is swamped or its
// disk is slow, and that one expects to take under half as long. Else it returns errDeclined.
func (m *Manager) offerToStandby(ctx context.Context, ask Ask, epoch uint64) (reply, error) {
	m.mu.Lock()
	copied, awake, current := m.standbys[ask.ID].node != 0, m.sessions[ask.ID] != nil, m.offers[ask.ID]
	m.mu.Unlock()
	if !copied || awake {
		return reply{}, errDeclined
	}
	if current == nil {
		delay := m.Pace.WakeDelay()
		if delay < offerAbove {
			return reply{}, errDeclined
		}
		current = &offer{within: delay / 2}
	}
	state, _ := m.Peek(ask.ID)
	standby := m.standbyOf(ask.ID, state)
	if standby == 0 {
		return reply{}, errDeclined
	}
	m.mu.Lock()
	if first := m.offers[ask.ID]; first != nil {
		current = first
	}
	m.offers[ask.ID] = current
	current.requests++
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if current.requests--; current.requests == 0 {
			delete(m.offers, ask.ID)
		}
	}()
	return m.relayTo(ctx, standby, relay{Ask: ask, Epoch: epoch, Above: anyNode, Within: current.within}, patienceWithImage)
}
