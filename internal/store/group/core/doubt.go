package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
)

// Doubt is the most that a replica whose disk may be an old one can have forgotten. It acts as if
// it had voted in Term, and had acknowledged the log up to Last. The zero value is none.
type Doubt struct {
	// Unbounded says that some members have yet to be heard. The replica then takes no part at all.
	Unbounded bool
	Term      uint64
	Last      wal.Position
	Holder    peer.ID // of the log that ends at Last
}

// SetDoubt replaces the replica's.
func (c *Core) SetDoubt(d Doubt) {
	if c.doubt = d; !d.Unbounded && d.Term > c.state.Term {
		c.enterTerm(c.cfg.Self, d.Term)
	}
}

// enterTerm relies on Raft's stepping down at any answer from a later term.
func (c *Core) enterTerm(from peer.ID, term uint64) {
	_ = c.raft.Step(&raftpb.Message{
		Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(from)), To: new(uint64(c.cfg.Self)), Term: new(term),
	})
}

// screen returns a request for a vote as Raft is to see it: with an empty log, if it must be refused.
func (d Doubt) screen(m *raftpb.Message) *raftpb.Message {
	if m.GetTerm() > d.Term && !(wal.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}).Before(d.Last) {
		return m
	}
	return &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term}
}
