package group

import (
	"context"
	"slices"

	"tidewell/internal/peer"
)

// Registry keeps, outside a group, the nodes that may vote in it. A replica that has missed
// changes of members finds the others by it, when those that it knows are lost.
type Registry interface {
	// Expect returns once it is stored that fresh may join these members.
	Expect(ctx context.Context, id ID, members Members, fresh peer.ID) error
	// Since returns the voters of later members than those of an index, and the nodes that may have joined since.
	Since(ctx context.Context, id ID, index uint64) (later, joining []peer.ID, _ error)
}

// A quorum of other voters that have logs knows of any change of members. With fewer, a replica in doubt
// may have made one with a node that is gone, and forgotten it. So it also hears those that the registry names.

// inquiry is what a replica in doubt has had from the registry.
type inquiry struct {
	running, answered bool
	later, joining    []peer.ID
}

// The methods below need s.mu, and a doubt.

func (s *slot) needsRegistry() bool {
	d := s.doubt
	return s.host.opts.Registry != nil && !d.inquiry.answered && !d.members.Quorum(d.heard.holds)
}

// inquire asks the registry, once the voters have answered. After a failure the next check does.
func (s *slot) inquire() {
	h, d := s.host, s.doubt
	if !s.needsRegistry() || d.inquiry.running || len(s.awaited()) > 0 {
		return
	}
	d.inquiry.running = true
	index := d.members.Index
	h.spawn(func() {
		later, joining, err := h.opts.Registry.Since(h.ctx, s.id, index)
		s.mu.Lock()
		defer s.mu.Unlock()
		if d.inquiry = (inquiry{answered: err == nil, later: later, joining: joining}); err == nil && s.doubt == d {
			if s.weighDoubt(); len(s.awaited()) > 0 {
				h.checks.add(s.id, s.awaited()...)
				s.seekVouchers()
			}
		}
	})
}

// informants returns the vouchers, and the nodes of which only the members count. A node can have joined only
// by a quorum, so none is awaited once each quorum has a voter that has answered from its log.
func (s *slot) informants() []peer.ID {
	opts, d, nodes := &s.host.opts, s.doubt, s.vouchers()
	named := d.inquiry.later
	hasHeardVoters := !slices.ContainsFunc(nodes, func(id peer.ID) bool { return !d.heard.answered(id) })
	if hasHeardVoters && d.members.Quorum(func(id peer.ID) bool { return !d.heard.holds(id) || d.heard[id].Members.Index == 0 || opts.Gone(id) }) {
		named = slices.Concat(named, d.inquiry.joining)
		if len(d.members.Voters) == 2 { // it may have gone on with a demoted voter
			named = append(named, d.members.Learners...)
		}
	}
	for _, id := range named {
		if id != opts.Self && !opts.Gone(id) && !slices.Contains(nodes, id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}
