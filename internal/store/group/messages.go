package group

import (
	"slices"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wire"
)

// Receive takes a payload from the transport. It never waits for the disk.
func (h *Host) Receive(from peer.ID, payload []byte) {
	m, err := wire.Decode(payload)
	if err != nil {
		h.opts.Logger.Warn("dropped a replication message", "from", from, "err", err)
		return
	}
	h.trips.hear(from, m)
	if m.Life != 0 {
		h.checks.noteLife(from, m.Life)
	}
	if m.Boot != 0 {
		h.noteBoot(from, m.Boot)
	}
	h.dispatch(from, m)
}

func (h *Host) dispatch(from peer.ID, m *wire.Message) {
	if h.ctx.Err() != nil {
		return
	}
	s, creates := h.find(ID(m.Group)), m.Kind == wire.Create || h.missedCreate(from, m)
	if s == nil && (creates || m.Kind == wire.Destroy || m.Kind == wire.Offer) && wire.CheckGroup(m.Group) == nil {
		s = h.ensure(ID(m.Group))
	}
	if s != nil && (m.Kind == wire.Ask || m.Kind == wire.Report) {
		s.hearSurvivor(m.Status)
	}
	switch {
	case m.Kind == wire.Report && m.Of != 0:
		h.surveys.hear(m.Of, m)
	case m.Kind == wire.Report:
		if s != nil {
			s.hearReport(from, m)
		}
		h.surveys.hear(from, m)
	case s == nil:
		h.send(from, &wire.Message{Kind: wire.Report, Group: m.Group, Round: surveyRound(m), Status: &wire.Status{}})
	case creates:
		s.answerAfter(from, m, func() error {
			return s.create(m.Status.Members.Voters, m.Boots, m.Kind == wire.Create || slices.Contains(m.Boots, h.boot))
		})
	case m.Kind == wire.Ask:
		s.answerAsk(from, m)
		h.relayAsk(from, m)
	case m.Kind == wire.Destroy:
		s.answerAfter(from, m, func() error { return s.destroy(m.Status) })
	case m.Kind == wire.Offer:
		s.mu.Lock()
		if !s.onDisk || s.logLost || s.machineLost { // else the offer has crossed with a copy or a Create
			s.fetchCopy(from)
		}
		s.mu.Unlock()
	default:
		s.receive(from, m)
	}
}

func (h *Host) send(to peer.ID, m *wire.Message) {
	if to == h.opts.Self {
		local := *m
		h.spawn(func() { h.dispatch(to, &local) })
		return
	}
	m = new(*m)
	h.trips.stamp(to, m)
	if m.Kind == wire.Ask || m.Kind == wire.Report {
		m.Life, m.Boot = h.life, h.boot
		if m.Kind == wire.Ask {
			m.Boots = h.foundersBoots(ID(m.Group))
		}
	}
	payload, err := m.Encode()
	if err != nil {
		h.opts.Logger.Error("cannot encode a replication message", "group", m.Group, "err", err)
		return
	}
	flow := ID(m.Group)
	if m.Urgent() {
		flow = ""
	}
	h.opts.Transport.Send(to, flow, payload)
}

// receive passes a message to the replica, and loads that if need be.
func (s *slot) receive(from peer.ID, m *wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.isLeftBehind(from, m):
	case s.live != nil:
		s.seekVouchers()
		s.live.run(func(c *core.Core) { c.Step(from, m) })
	case s.unloadable() != nil && len(s.jobs) == 0:
		s.refuse(from, m)
	case m.Kind == wire.Confirm && m.Round == 0: // news for a loaded replica only
	case len(s.inbox) < maxQueued:
		if s.inbox = append(s.inbox, inbound{from, m}); len(s.inbox) == 1 {
			s.enqueue(s.load)
		}
	}
}

// refuse tells a sender that there is no replica here. The caller holds s.mu.
func (s *slot) refuse(from peer.ID, m *wire.Message) {
	if status, known := s.status(); known && status.Presence != wire.Held {
		s.host.send(from, &wire.Message{Kind: wire.Report, Group: m.Group, Status: &status})
	}
}
