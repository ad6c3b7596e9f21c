package group

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// A node whose disk has gone back in time, unseen, can form a quorum with one that was away. They then
// commit other entries than the third replica has. The side with a quorum goes on, and the other is kept.

// ErrForked means that no history of the group has a quorum.
var ErrForked = errors.New("its replicas hold two different histories, and `tidewell recover` must choose one")

// takeRivals moves out the reports of the replicas whose history is not that of own.
func (r reports) takeRivals(own wire.Status) reports {
	rivals := maps.Clone(r)
	maps.DeleteFunc(rivals, func(_ peer.ID, status wire.Status) bool { return !own.Lineage().Forked(status.Lineage()) })
	maps.DeleteFunc(r, func(id peer.ID, _ wire.Status) bool { return rivals.answered(id) })
	return rivals
}

func (r reports) holds(id peer.ID) bool { return r[id].Presence == wire.Held }

// furthest returns the whole replica with the best log among some voters, or 0.
func (r reports) furthest(members wal.Members) (best peer.ID) {
	for _, id := range r.nodes() {
		if r[id].Whole() && members.Votes(id) && (best == 0 || r[best].Last.Before(r[id].Last)) {
			best = id
		}
	}
	return best
}

// carry reports whether these replicas can go on, or give a copy, without any other.
func (r reports) carry(members wal.Members) bool {
	return r.furthest(members) != 0 && (members.Quorum(r.holds) || len(members.Voters) == 2 && !members.Joint())
}

// contend decides what becomes of a replica that may have rivals. The caller holds s.mu.
func (s *slot) contend(allies, rivals reports) {
	self, ours, theirs := s.host.opts.Self, allies.newestMembers(), rivals.newestMembers()
	rouse := func(side reports, members wal.Members) { // its leader's call makes the other side fetch a copy
		s.nudge(cmp.Or(side.leader(), side.furthest(members)))
	}
	rival, tied := rivals[rivals.furthest(theirs)], false
	// Both sides have a quorum if one of them has replaced a member.
	s.yielding = rivals.carry(theirs) && (!allies.carry(ours) || allies[self].History.BranchedBefore(rival.History))
	switch {
	case s.yielding && theirs.Has(self):
		rouse(rivals, theirs)
	case s.yielding:
		s.enqueue(func() error { return s.remove(theirs, rival) })
	case len(rivals) > 0 && allies.carry(ours):
		rouse(allies, ours)
	case rival.Whole():
		if _, harmless := givesWay(allies[self], rival); harmless {
			s.enqueue(func() error { return s.rewind(rival) })
		} else if _, harmless = givesWay(rival, allies[self]); !harmless {
			now, _ := s.status()
			tied = now.Last == allies[self].Last // or it has changed while the members were asked
		}
	}
	s.noteTie(tied)
}

// noteTie needs s.mu.
func (s *slot) noteTie(tied bool) {
	if tied == !s.tiedAt.IsZero() {
		return
	}
	if s.tiedAt = (time.Time{}); tied {
		s.tiedAt = s.host.opts.Scheduler.Now()
		s.host.opts.Logger.Error("the group's history has forked, and neither side has a quorum", "group", s.id)
	}
	s.host.tellForks()
}

// coveredBy reports whether a rival has all of a replica's writes, as when that one's leaders were elected
// only to read. The two then share the log through the index that it returns.
func coveredBy(own, rival wire.Status) (through uint64, _ bool) {
	through, shared := own.History.Shares(rival.History, own.LastWrite)
	return through, shared && through <= min(own.Commit, rival.Last.Index)
}

// givesWay is coveredBy, but holds for only one of two replicas. Else each could drop the entries that the other has just taken.
func givesWay(own, rival wire.Status) (through uint64, _ bool) {
	through, covered := coveredBy(own, rival)
	_, mutual := coveredBy(rival, own)
	return through, covered && own.Lineage().Forked(rival.Lineage()) && (!mutual || own.History.BranchedBefore(rival.History))
}

// rewind is the job that ends a tie in the rival's favour, if that loses no write.
func (s *slot) rewind(rival wire.Status) error {
	s.halt(errors.New("replica is giving way to another history"))
	file, own, err := wal.Open(s.host.opts.FS, s.path(""))
	if err != nil {
		return err
	}
	defer file.Close()
	through, ok := givesWay(*storedStatus(&own), rival)
	if !ok {
		return nil
	}
	own = own.Rewound(through)
	err = file.Rewrite(own, true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.noteStored(&own)
	}
	s.stored, s.mandate = nil, core.Mandate{}
	s.noteTie(false)
	return err
}

// Choose keeps a replica from conceding until done is called, so that two opposite orders cannot set both sides aside.
func (h *Host) Choose(id ID) (done func(), _ error) {
	s := h.find(id)
	if s == nil {
		return nil, ErrUnknown
	}
	count := func(delta int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.chosen += delta
	}
	return func() { count(-1) }, s.awaitJob(func() error { count(+1); return nil })
}

// Concede sets aside a replica that Consult has found in a tie, so that a rival can be salvaged.
func (h *Host) Concede(id ID) error {
	s := h.find(id)
	if s == nil {
		return nil
	}
	return annotate("set aside group "+string(id), s.awaitJob(func() error {
		s.mu.Lock()
		tied, chosen := !s.tiedAt.IsZero(), s.chosen > 0
		s.mu.Unlock()
		if chosen {
			return errors.New("another order has chosen this copy: give only one of them again")
		} else if !tied {
			return ErrNotStranded
		}
		return s.setAside()
	}))
}
