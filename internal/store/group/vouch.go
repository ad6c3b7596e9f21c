package group

import (
	"maps"
	"slices"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// Raft takes it on trust that a replica remembers its votes and acknowledgements, and a disk that was put back
// does not. So each write of a log is marked in the machine's memory before it is answered. A log that is
// short of its mark, or has none, as after a reboot, is in doubt. It takes no part until the other voters have
// said how far they are, and then backs no log that is short of theirs. The doubt ends when it has come as far.

// pledge is what a log has promised.
type pledge struct {
	term uint64
	vote peer.ID
	last wal.Position
}

func pledgeOf(log *wal.Contents) pledge { return pledge{log.Term, log.Vote, log.Last()} }

func (p pledge) mark() marks.Value {
	return marks.Value{p.term, uint64(p.vote), p.last.Term, p.last.Index}
}

func pledgeIn(mark marks.Value) pledge {
	return pledge{mark[0], peer.ID(mark[1]), wal.Position{Term: mark[2], Index: mark[3]}}
}

func (p pledge) covers(q pledge) bool {
	return !p.last.Before(q.last) && (p.term > q.term || p.term == q.term && (q.vote == 0 || q.vote == p.vote))
}

// doubt is what a replica that may have forgotten has found out so far. Its slot's mu guards it.
type doubt struct {
	own     pledge
	marked  wal.Position // where its log had ended, if that is known
	members wal.Members  // the newest that anyone has named
	heard   reports
	asking  bool
	inquiry inquiry
}

func (h *Host) putMark(key string, value marks.Value) {
	if err := h.opts.Marks.Put(key, value); err != nil {
		h.opts.Logger.Warn("cannot mark the logs; the next start will be as after a reboot", "err", err)
	}
}

// The slot's methods below need s.mu.

// noteRead follows each reading of the log.
func (s *slot) noteRead(log *wal.Contents) {
	if mark, marked := s.host.opts.Marks.Get(string(s.id)); s.doubt == nil && (!marked || !pledgeOf(log).covers(pledgeIn(mark))) {
		if marked {
			s.host.opts.Logger.Warn("replica's log has gone back in time; it waits for the other members", "group", s.id)
		}
		s.doubt, s.mandate = &doubt{heard: reports{}, marked: pledgeIn(mark).last}, core.Mandate{}
		s.host.checks.add(s.id)
	}
	s.noteStored(log)
}

// noteStored follows each sync of the log.
func (s *slot) noteStored(log *wal.Contents) {
	if d := s.doubt; d != nil {
		if d.own = pledgeOf(log); log.Members.Index > d.members.Index {
			d.members = log.Members
		}
		s.weighDoubt()
	} else {
		s.host.putMark(string(s.id), pledgeOf(log).mark())
	}
}

// trust follows the making of a log that is the truth whatever the last one had promised.
func (s *slot) trust(log *wal.Contents) {
	s.doubt = nil
	s.noteStored(log)
}

// awaited returns the voters that must yet vouch for this replica. In a group of over three, a quorum of others will do.
func (s *slot) awaited() []peer.ID {
	d := s.doubt
	if d == nil || d.members.Quorum(d.heard.holds) {
		return nil
	}
	return slices.DeleteFunc(s.informants(), d.heard.answered)
}

func (s *slot) vouchers() []peer.ID {
	opts, members := &s.host.opts, s.doubt.members
	return slices.DeleteFunc(members.All(), func(id peer.ID) bool { return id == opts.Self || !members.Votes(id) || opts.Gone(id) })
}

// forgot reports whether the log has lost entries for certain, which only a voter that is silent, gone or damaged can have had too.
func (s *slot) forgot() bool {
	d := s.doubt
	if d == nil || !d.own.last.Before(d.marked) || d.members.Quorum(d.heard.holds) {
		return false
	}
	has := func(id peer.ID) bool { return !d.heard[id].Last.Before(d.marked) }
	unheard := func(id peer.ID) bool { return id != s.host.opts.Self && d.members.Votes(id) && !d.heard.holds(id) }
	return !slices.ContainsFunc(s.vouchers(), has) && slices.ContainsFunc(d.members.All(), unheard)
}

// mayHaveForgotten returns the bounds of the doubt.
func (s *slot) mayHaveForgotten() (most core.Doubt) {
	if s.doubt == nil {
		return most
	}
	most.Unbounded = len(s.awaited()) > 0 || s.forgot() || s.needsRegistry()
	for _, id := range s.vouchers() {
		status := s.doubt.heard[id]
		if most.Term = max(most.Term, status.Term); most.Last.Before(status.Last) {
			most.Last, most.Holder = status.Last, id
		}
	}
	return most
}

// weighDoubt ends the doubt if it can, and tells the core.
func (s *slot) weighDoubt() {
	s.inquire()
	// With an entry of the latest term it can back nobody else in that term, so a forgotten vote no longer matters.
	most, own := s.mayHaveForgotten(), s.doubt.own
	if !most.Unbounded && !own.last.Before(most.Last) && own.last.Term >= most.Term {
		s.doubt, most = nil, core.Doubt{}
		s.host.putMark(string(s.id), own.mark())
	}
	if s.live != nil {
		s.live.run(func(c *core.Core) { c.SetDoubt(most) })
	}
}

// hearVouchers takes the answers to a question that was put during the doubt d.
func (s *slot) hearVouchers(d *doubt, own wire.Status, got reports) {
	if d == nil || d != s.doubt {
		return
	}
	got = maps.Clone(got)
	delete(got, s.host.opts.Self)
	for id := range got.takeRivals(own) {
		got[id] = wire.Status{Presence: wire.Held} // how far another history has come says nothing of this one
	}
	if maps.Copy(d.heard, got); got.newestMembers().Index > d.members.Index {
		d.members = got.newestMembers()
	}
	s.weighDoubt()
}

// seekVouchers asks now, since the replica is wanted or an awaited node is back. Its check does so too, in time.
func (s *slot) seekVouchers() {
	h, d := s.host, s.doubt
	if d == nil || d.asking {
		return
	}
	own, known := s.status()
	if d.asking = known; !known {
		return
	}
	own.Awaits = s.awaited()
	question, nodes, members := wire.Message{Kind: wire.Ask, Group: string(s.id), Status: &own}, s.informants(), d.members
	enough := func(got reports) bool { return members.Quorum(got.holds) || got.newestMembers().Index > members.Index }
	h.spawn(func() {
		h.surveys.begin(question, nodes, answerTimeout, enough, func(got reports) {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.hearVouchers(d, own, got); d.members.Index > members.Index {
				d.asking = false
				s.seekVouchers()
				return
			}
			h.opts.Scheduler.After(repeatInterval, func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				if d.asking = false; s.pins > 0 {
					s.seekVouchers()
				}
			})
		})
	})
}
