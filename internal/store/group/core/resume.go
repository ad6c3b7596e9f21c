package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
)

// A leader that came to rest goes on in its old term, which spares the vote: a round trip, and a sync
// on every voter. To the others it is a leader that was paused, which Raft allows. It must only
// never send two different entries for one place in the log, so it knows how far it had come from its
// node's memory, not from the disk. After a restart it is elected like any other.
//
// It still asks for pre-votes first. Without a quorum it then appends nothing, and its caller
// knows that the record will never commit.

// Mandate is what a leader needs to resume its term. The zero value is none.
type Mandate struct {
	last   wal.Position // its log's end, which is of that term
	rounds uint64       // an answer to an earlier round may still be on its way
}

// Mandate returns what the replica may be loaded with next, once it has rested.
func (c *Core) Mandate() Mandate {
	if c.reign != nil {
		return Mandate{last: c.log.last(), rounds: c.reign.rounds.begun}
	}
	return c.cfg.Mandate
}

// resumedBy counts a pre-vote from a voter in some term, and reports whether that has taken care of it.
func (c *Core) resumedBy(from peer.ID, term uint64) bool {
	k, last := &c.campaign, c.log.last()
	if term > c.cfg.Mandate.last.Term {
		c.cfg.Mandate = Mandate{}
	}
	// Raft starts afresh, so it may have no work in progress.
	idle := c.applies.index == last.Index && len(c.applies.inProgress) == 0 && !c.writes.dirty && !c.writes.inProgress
	if c.cfg.Mandate.last != last || c.state.Term != last.Term || !idle || c.raft.BasicStatus().RaftState != raft.StatePreCandidate {
		return false
	}
	k.backers = append(k.backers, from)
	if c.state.Members.Quorum(func(id peer.ID) bool { return id == c.cfg.Self || slices.Contains(k.backers, id) }) {
		c.resume()
	}
	return true
}

// resume has a new Raft win this term's election over again, since the library has no other way to lead.
func (c *Core) resume() {
	term, rounds := c.state.Term, c.cfg.Mandate.rounds
	c.cfg.Mandate = Mandate{}
	c.state.Term--
	c.failure = c.startRaft()
	if c.state.Term++; c.failure != nil {
		return
	}
	_ = c.raft.Campaign() // never fails
	for _, grant := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		c.raft.Ready() // the requests, which are not sent, and a vote that is stored already
		for _, id := range c.state.Members.All() {
			_ = c.raft.Step(&raftpb.Message{Type: grant.Enum(), From: new(uint64(id)), To: new(uint64(c.cfg.Self)), Term: new(term)})
		}
	}
	if c.drain(); c.reign != nil {
		c.reign.rounds.begun, c.reign.rounds.confirmed = rounds, rounds
	}
}
