package group

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
)

const vouchParallel = 64

// Awaited returns the nodes that must answer, or be given up, before all the replicas that answer may vote.
// If one of those forgot entries for certain, going on without them takes a Salvage too.
func (h *Host) Awaited(ctx context.Context, id ID) (nodes []peer.ID, forgot bool, _ error) {
	own, got, err := h.askMembers(ctx, id)
	for _, status := range got {
		nodes, forgot = append(nodes, status.Awaits...), forgot || status.Forgot
	}
	if own.Members.Index == 1 && len(got.logless()) > 0 { // see missedCreate
		nodes = append(nodes, slices.DeleteFunc(own.Members.All(), func(id peer.ID) bool { return got.answered(id) || h.opts.Gone(id) })...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), forgot, err
}

// GatherVouchers has each replica that may be old ask its voters that are up, without the checks' slow pace.
func (h *Host) GatherVouchers(ctx context.Context, up func(peer.ID) bool) {
	var asks errgroup.Group
	asks.SetLimit(vouchParallel)
	for _, s := range h.allSlots() {
		if _, marked := h.opts.Marks.Get(string(s.id)); !marked && s.holds() && ctx.Err() == nil {
			asks.Go(func() error { return s.gatherVouchers(ctx, up) })
		}
	}
	_ = asks.Wait() // the checks try again
}

func (s *slot) gatherVouchers(ctx context.Context, up func(peer.ID) bool) error {
	own, err := s.awaitStatus()
	if err != nil {
		return err
	}
	s.mu.Lock()
	d, nodes := s.doubt, s.awaited()
	s.mu.Unlock()
	got, err := s.ask(ctx, own, slices.DeleteFunc(nodes, func(id peer.ID) bool { return !up(id) }), nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hearVouchers(d, own, got)
	return err
}

// relayAsk asks the nodes that the sender still awaits, since only its own link to them may be cut.
func (h *Host) relayAsk(from peer.ID, m *wire.Message) {
	nodes := m.Status.Awaits
	if len(nodes) == 0 || slices.Contains(nodes, h.opts.Self) {
		return
	}
	h.surveys.begin(wire.Message{Kind: wire.Ask, Group: m.Group, Status: &wire.Status{}}, nodes, answerTimeout, nil, func(got reports) {
		for _, id := range got.nodes() {
			h.send(from, &wire.Message{Kind: wire.Report, Group: m.Group, Round: m.Round, Of: id, Status: new(got[id])})
		}
	})
}
