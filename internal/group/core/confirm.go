package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/group/wire"
	"tidewell/internal/peer"
)

// maxOpenRounds is how many rounds may be on their way. Later callers share the next one.
const maxOpenRounds = 4

// rounds is Raft's ReadIndex, on messages of its own. The library's rides on
// heartbeats, and each answer to one makes the leader resend entries to a
// follower that lags.
type rounds struct {
	begun uint64     // the number of the latest round
	open  []*Request // ends with that round
	next  *Request   // not begun yet
}

func (r *rounds) fail(err error) {
	for _, request := range r.open {
		request.finish(err)
	}
	if r.next != nil {
		r.next.finish(err)
	}
}

// Confirm asks a quorum whether this replica still leads, in a round that has
// not begun yet. Callers may share the request.
func (c *Core) Confirm() *Request {
	if c.reign == nil {
		return Failed(ErrNotLeader)
	}
	c.activeAt = c.now
	if c.reign.rounds.next == nil {
		c.reign.rounds.next = newRequest()
	}
	return c.reign.rounds.next
}

func (c *Core) beginRound() {
	r := &c.reign.rounds
	if r.next == nil || len(r.open) >= maxOpenRounds {
		return
	}
	r.begun, r.open, r.next = r.begun+1, append(r.open, r.next), nil
	c.repeatRound()
	c.finishRounds() // a lone voter is its own quorum
}

func (c *Core) repeatRound() {
	r := c.reign
	for _, id := range r.others {
		if len(r.rounds.open) > 0 && r.followers[id].round < r.rounds.begun && c.state.Members.Votes(id) {
			c.send(id, wire.Message{Kind: wire.Confirm, Round: r.rounds.begun})
		}
	}
}

// answerConfirm agrees with a leader of this term or a later one. It refuses with round 0, because
// the asker may lead a later term by the time it gets the answer, with rounds of the same numbers.
func (c *Core) answerConfirm(from peer.ID, m *wire.Message) {
	c.hearLeader(from, m)
	if m.Term < c.state.Term {
		c.send(from, wire.Message{Kind: wire.Confirmed})
	} else if m.Round > 0 {
		c.send(from, wire.Message{Kind: wire.Confirmed, Term: m.Term, Round: m.Round})
	}
}

func (c *Core) confirmedBy(from peer.ID, m *wire.Message) {
	if m.Term > c.state.Term {
		// Any answer from a later term makes Raft step down.
		_ = c.raft.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(from)), To: new(uint64(c.cfg.Self)), Term: new(m.Term),
		})
	} else if r := c.reign; r != nil && m.Term == r.term && r.followers[from] != nil && m.Round <= r.rounds.begun {
		r.followers[from].round = max(r.followers[from].round, m.Round)
	}
}

func (c *Core) finishRounds() {
	r := &c.reign.rounds
	for len(r.open) > 0 && c.applies.index >= c.reign.firstIndex {
		round := r.begun - uint64(len(r.open)) + 1
		if !c.state.Members.Quorum(func(id peer.ID) bool { return id == c.cfg.Self || c.reign.followers[id].round >= round }) {
			return
		}
		r.open[0].finish(nil)
		r.open = r.open[1:]
	}
}
