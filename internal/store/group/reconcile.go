package group

import (
	"maps"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
)

// reconcile acts on what the members said, and reports whether this node has no more to do.
func (s *slot) reconcile(got reports) bool {
	self := s.host.opts.Self
	own := got[self]
	got = maps.Clone(got)
	rivals := got.takeRivals(own)
	members := got.newestMembers()
	best := got.furthest(members)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.destroyed && s.onDisk {
		s.enqueue(func() error { return s.destroy(nil) })
		return false
	}
	if !s.onDisk || len(members.Voters) == 0 {
		return true // with no member to ask, a damaged replica waits until one calls
	}
	if ending, final := got.finalEnding(members); final {
		s.enqueue(func() error { return s.destroy(ending) })
		return false
	}
	s.noteMissedMembers(own.Members, got)
	s.logless = got.logless()
	s.contend(got, rivals)
	if !members.Has(self) {
		// Until a quorum of its heirs knows that they are on their own, they may need its vote.
		// Until one of them is whole, they may need its data.
		if best != 0 && members.Quorum(func(id peer.ID) bool { return got[id].Members.Index == members.Index || got[id].Removed }) {
			s.enqueue(func() error { return s.remove(members, got[best]) })
		}
		return false
	}
	if len(rivals) > 0 {
		return false
	}
	var silent, led, missedChange bool
	differ := s.doubt != nil && !s.mayHaveForgotten().Unbounded
	for _, id := range members.All() {
		status := got[id]
		if !got.answered(id) {
			silent = true
			continue
		}
		led = led || status.Led
		missedChange = missedChange || status.Whole() && status.Members.Index != members.Index
		differ = differ || !status.Whole() || status.Last != own.Last || status.Commit != status.Last.Index ||
			status.Members.Index != members.Index || members.Joint()
	}
	if missedChange && !silent {
		led = false // unless one of them leads, the leader that they have heard has removed itself
	}
	if best == 0 {
		s.recheckSoon()
	}
	switch leader := got.leader(); {
	case !differ:
		return !silent && s.doubt == nil
	case got[leader].NeedsCopy && best != 0:
		s.nudge(best) // that leader has no copy to give
	case leader != 0:
		s.nudge(leader)
		return own.Whole() && s.doubt == nil && leader != self // a leader checks for itself if it leaves a straggler
	case best != 0 && !led:
		s.nudge(best)
	}
	return false
}

// nudge has a replica lead and bring the others up to date. The caller holds s.mu.
func (s *slot) nudge(id peer.ID) {
	s.host.send(id, &wire.Message{Kind: wire.Nudge, Group: string(s.id)})
}
