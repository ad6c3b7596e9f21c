package group

import (
	"context"
	"slices"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// Standing is how far one replica has come.
type Standing struct {
	Members wal.Members  `cbor:"1,keyasint"`
	Last    wal.Position `cbor:"2,keyasint"`
	// Whole says that neither its log nor its machine is known to be damaged.
	Whole bool `cbor:"3,keyasint"`
	// Lost lists the members that are too damaged to count. Only Consult knows them.
	Lost []peer.ID `cbor:"4,keyasint,omitempty"`
	// Rivals lists the members that hold another history. Only Consult knows them.
	Rivals []peer.ID `cbor:"5,keyasint,omitempty"`
	// Forgetful lists the members that have lost entries which no other has. Only Consult knows them.
	Forgetful []peer.ID `cbor:"6,keyasint,omitempty"`
}

// Unfit returns the members that answer, but do not count.
func (s Standing) Unfit() []peer.ID { return slices.Concat(s.Lost, s.Rivals, s.Forgetful) }

// Stranded reports whether the replica's members have no quorum without those that are gone or unfit.
func (s Standing) Stranded(gone func(peer.ID) bool) bool {
	return !s.Members.Quorum(func(id peer.ID) bool {
		return !gone(id) && !slices.Contains(s.Unfit(), id)
	})
}

// Standing describes a replica without loading it.
func (h *Host) Standing(id ID) (Standing, error) {
	s := h.find(id)
	if s == nil || !s.holds() {
		return Standing{}, ErrUnknown
	}
	status, err := s.awaitStatus()
	s.mu.Lock()
	defer s.mu.Unlock()
	return Standing{Members: s.newestMembers(status.Members), Last: status.Last, Whole: status.Whole()}, err
}

// Consult is Standing once the members that are not gone have been asked about their replicas, and changes that this one missed.
func (h *Host) Consult(ctx context.Context, id ID, gone func(peer.ID) bool) (Standing, error) {
	var lost, rivals, forgetful []peer.ID
	for asked := uint64(0); ; {
		standing, err := h.Standing(id)
		if standing.Lost, standing.Rivals, standing.Forgetful = lost, rivals, forgetful; err != nil || standing.Members.Index <= asked {
			return standing, err
		}
		s := h.find(id)
		own, err := s.awaitStatus()
		if err != nil {
			return standing, err
		}
		others := slices.DeleteFunc(standing.Members.All(), func(id peer.ID) bool { return id == h.opts.Self || gone(id) })
		got, err := s.ask(ctx, own, others, nil)
		if err != nil {
			return standing, err
		}
		got[h.opts.Self] = own
		opposed := got.takeRivals(own)
		rivals = opposed.nodes()
		asked, lost = standing.Members.Index, got.lost(standing.Members)
		forgetful = slices.DeleteFunc(got.nodes(), func(id peer.ID) bool { return !got[id].Forgot || len(got[id].Awaits) > 0 })
		s.mu.Lock()
		if s.forgot() && len(s.awaited()) == 0 {
			forgetful = append(forgetful, h.opts.Self)
		}
		s.noteMissedMembers(own.Members, got)
		if len(rivals) > 0 && s.onDisk {
			s.contend(got, opposed)
		}
		s.mu.Unlock()
	}
}

// IsLastCopy reports whether the other members all say that they wait for a copy, and there are some.
func (h *Host) IsLastCopy(ctx context.Context, id ID) (bool, error) {
	own, got, err := h.askMembers(ctx, id)
	delete(got, h.opts.Self)
	return own.Whole() && len(got) > 0 && len(got) == len(own.Members.All())-1 && got.wholeUpTo(0) == 0, err
}

// askMembers waits only a moment for the answers, this node's among them.
func (h *Host) askMembers(ctx context.Context, id ID) (own wire.Status, got reports, err error) {
	s := h.find(id)
	if s == nil {
		return own, nil, ErrUnknown
	}
	if own, err = s.awaitStatus(); err == nil {
		got, err = h.surveys.await(ctx, wire.Message{Kind: wire.Ask, Group: string(id), Status: new(own)}, own.Members.All(), repeatInterval, nil)
	}
	return own, got, err
}

// noteMissedMembers keeps the newest members that others name. A replica that missed a move would
// else count on the vote of one that has left, and never know that it is stranded. The caller holds s.mu.
func (s *slot) noteMissedMembers(own wal.Members, got reports) {
	if newest := got.newestMembers(); newest.Index > s.newestMembers(own).Index {
		s.missed = &newest
	}
}

// newestMembers needs s.mu.
func (s *slot) newestMembers(own wal.Members) wal.Members {
	if s.missed != nil && s.missed.Index > own.Index {
		return *s.missed
	}
	return own
}

// lost returns the members that answer, but can neither lead nor help a whole replica to.
func (r reports) lost(members wal.Members) []peer.ID {
	var begun bool   // else a member with no replica may be waiting for its Create
	var reach uint64 // of the best whole replica
	for _, status := range r {
		begun = begun || status.Last.Index > 1
		if status.Whole() {
			reach = max(reach, status.Last.Index)
		}
	}
	if reach > 0 && len(members.Voters) == 2 && !members.Joint() {
		return nil // one of a pair takes its copy from the other
	}
	return slices.DeleteFunc(members.All(), func(id peer.ID) bool {
		status, answered := r[id]
		noLog := answered && status.Presence == wire.Absent && (begun || status.Members.Index > 0)
		// It refuses its vote to those that are behind, and has neither the entries nor a copy to give them.
		outOfReach := status.NeedsCopy && status.Base > reach
		return !noLog && !outOfReach
	})
}
