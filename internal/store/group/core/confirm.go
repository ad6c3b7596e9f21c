package core

import (
	"math"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
)

// maxOpenRounds is how many rounds may be on their way. Later callers share the next one.
const maxOpenRounds = 4

// rounds is Raft's ReadIndex, on messages of its own. The library's rides on
// heartbeats, and each answer to one makes the leader resend entries to a
// follower that lags.
type rounds struct {
	begun, confirmed uint64 // the numbers of the latest rounds
	// By round. Confirms also wait for earlier leaders' records to be applied. Vouches must not:
	// the first commit of the term may need the very follower that waits for its copy.
	confirms, vouches roundWaiters
}

type roundWaiter struct {
	round   uint64
	request *Request
}

type roundWaiters []roundWaiter

func (w roundWaiters) latest() uint64 {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1].round
}

// join returns the request that is shared by all who wait for a round.
func (w *roundWaiters) join(round uint64) *Request {
	if w.latest() != round {
		*w = append(*w, roundWaiter{round, newRequest()})
	}
	return (*w)[len(*w)-1].request
}

func (w *roundWaiters) finishThrough(round uint64, err error) {
	for ; len(*w) > 0 && (*w)[0].round <= round; *w = (*w)[1:] {
		(*w)[0].request.finish(err)
	}
}

func (r *rounds) open() bool { return r.confirmed < r.begun }

func (r *rounds) fail(err error) {
	r.confirms.finishThrough(math.MaxUint64, err)
	r.vouches.finishThrough(math.MaxUint64, err)
}

// Confirm asks a quorum whether this replica still leads, in a round that has
// not begun yet. Callers may share the request.
func (c *Core) Confirm() *Request {
	if c.reign == nil {
		return Failed(ErrNotLeader)
	}
	c.activeAt = c.now
	return c.reign.rounds.confirms.join(c.reign.rounds.begun + 1)
}

// pursueRounds ends the rounds that a quorum has answered, and begins one if anyone waits for it.
func (c *Core) pursueRounds() {
	r := &c.reign.rounds
	c.countAnswers()
	if max(r.confirms.latest(), r.vouches.latest()) > r.begun && r.begun-r.confirmed < maxOpenRounds {
		r.begun++
		c.countAnswers() // a lone voter is its own quorum
		c.repeatRound()
	}
	r.vouches.finishThrough(r.confirmed, nil)
	if c.applies.index >= c.reign.firstIndex {
		r.confirms.finishThrough(r.confirmed, nil)
	}
}

func (c *Core) countAnswers() {
	r := &c.reign.rounds
	answered := func(id peer.ID) bool { return id == c.cfg.Self || c.reign.followers[id].round > r.confirmed }
	for r.open() && c.state.Members.Quorum(answered) {
		r.confirmed++
	}
}

func (c *Core) repeatRound() {
	r := c.reign
	for _, id := range r.others {
		if r.rounds.open() && r.followers[id].round < r.rounds.begun && c.state.Members.Votes(id) {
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
		c.enterTerm(from, m.Term)
	} else if r := c.reign; r != nil && m.Term == r.term && r.followers[from] != nil && m.Round <= r.rounds.begun {
		r.followers[from].round = max(r.followers[from].round, m.Round)
	}
}
