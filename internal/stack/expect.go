package stack

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/home"
)

const (
	expectCall = "stack.expect"
	// expectFor is how long a head start waits for its request: the end of a handshake on a poor network.
	expectFor = time.Second
)

// Expect tells a node that a request for the stack is probably on its way.
func Expect(ctx context.Context, peers *peer.Transport, node peer.ID, id app.ID) error {
	_, err := peer.Call[struct{}](ctx, peers, node, expectCall, id)
	return err
}

// serveExpect gives a wake here its head start. It does so once in each sleep, so that
// health checks and scanners, which wake nothing, cost a sleeping stack little.
func (m *Manager) serveExpect(_ context.Context, from peer.ID, id app.ID) (none struct{}, err error) {
	if m.Active(id) {
		return none, nil
	}
	state, err := m.Peek(id)
	switch {
	case err != nil || !state.SleepsInImages() || state.Suspended != 0:
		return none, err
	case state.Owner != m.self && state.Owner == from:
		return none, m.expectClaim(id)
	case state.Owner != m.self || m.notesOn(id).expected:
		return none, nil
	case m.Keeper.HasCopied(id) && (home.Signs{Stake: home.Asleep, Delay: m.Pace.WakeDelay()}).ToBeat() > 0:
		return none, nil // the wake will be offered to the standby
	}
	bid := epoch.Bid{Before: state.State, Likely: epoch.LikelyParts(app.Web, state.State)}
	m.ifAtRest(id, func() { m.beginHeadStart(id, bid) })
	return none, nil
}

// expectClaim loads the log, which the owner is about to write to.
func (m *Manager) expectClaim(id app.ID) error {
	log, err := m.Groups.Open(directory.GroupID(id))
	if err == nil {
		time.AfterFunc(expectFor, log.Close)
	}
	return err
}
