package stack

import (
	"context"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack/home"
)

const handsOverCall = "stack.hands-over"

// HandsOver reports whether one of the replicas holds the stack's requests for a planned hand-over,
// after which they can be expected to get through: the app has been up, and the stack has a quorum.
func (m *Manager) HandsOver(ctx context.Context, id app.ID, replicas []peer.ID) bool {
	return peer.FirstToAgree(ctx, replicas, home.PatienceAsleep, func(ctx context.Context, node peer.ID) bool {
		does, _ := peer.Call[bool](ctx, m.Peers, node, handsOverCall, id)
		return does
	}) != 0
}

func (m *Manager) serveHandsOver(ctx context.Context, _ peer.ID, id app.ID) (bool, error) {
	if s := m.session(id); s != nil {
		return s.turnstile.read().evicting && s.hasHadApp() && s.tenure.Confirm(ctx) == nil, nil
	}
	h := m.notesOn(id).handOver
	copying := m.Keeper.IsCopying(id) || h != nil && h.copying.Err() == nil
	if !copying || !m.hasLeft(id) {
		return false, nil
	}
	state, err := m.Confirmed(ctx, id)
	return err == nil && !state.Open && state.HasImage(app.Web), err
}

func (s *session) hasHadApp() bool {
	instance := s.running()
	return s.before.HasImage(app.Web) || instance != nil && instance.Parts()[app.Web].Origin != ""
}
