package stack

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/engine/image"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/home"
)

const expectCall = "stack.expect"

// Expect tells a node that a request for the stack is probably on its way.
func Expect(ctx context.Context, peers *peer.Transport, node peer.ID, id app.ID) error {
	_, err := peer.Call[struct{}](ctx, peers, node, expectCall, id)
	return err
}

// serveExpect reads what a wake here would read first. Nothing runs and nothing is spent. It does so once
// in each sleep, so that health checks and scanners, which wake nothing, cost a sleeping stack next to nothing.
func (m *Manager) serveExpect(_ context.Context, _ peer.ID, id app.ID) (none struct{}, err error) {
	if m.Active(id) || m.notesOn(id).expected || (home.Signs{Stake: home.Asleep, Delay: m.Pace.WakeDelay()}).ToBeat() > 0 {
		return none, nil
	}
	state, err := m.Peek(id)
	if err != nil || state.Owner != m.self || !state.SleepsInImages() {
		return none, err
	}
	m.note(id, func(n *notes) { n.expected = true })
	for _, part := range epoch.LikelyParts(app.Web, state.State) {
		go m.Runner.Expect(id, part, state.Sealed)
	}
	log, err := m.Groups.Open(directory.GroupID(id))
	if err == nil {
		time.AfterFunc(image.ExpectFor, log.Close)
	}
	return none, err
}
