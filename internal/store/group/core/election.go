package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
)

const (
	minRetry = 20 * time.Millisecond
	maxRetry = 320 * time.Millisecond
	// nudgePatience is how long a replica campaigns on another's behalf.
	nudgePatience = 3 * time.Second
	// maxNudges is how often a replica tries to catch up before it gives way.
	maxNudges = 4
)

// campaign is the wish to lead. The zero value is none.
type campaign struct {
	waiters     []*Request
	nudgedUntil time.Time

	retryAt  time.Time
	attempts int
	ballots  []*raftpb.Message // this term's requests for votes
	backers  []peer.ID         // have granted this attempt's pre-vote
	refused  bool              // a voter has refused one of them

	ahead     peer.ID // refused, and has a better log
	nudges    int
	nudgeTerm uint64 // not 0 while waiting for the nudged replica to fill this one's log
}

func (c *Core) campaigning() bool {
	return len(c.campaign.waiters) > 0 || c.now.Before(c.campaign.nudgedUntil)
}

// Lead makes this replica the leader. The request ends when all earlier commits
// are applied, and the record too, if there is one.
func (c *Core) Lead(record []byte) *Request {
	r := newRequest()
	c.activeAt = c.now
	switch {
	case c.cfg.MachineLost:
		r.finish(ErrDamaged)
	case c.reign != nil && record != nil:
		c.propose(r, record)
	default:
		r.record = record
		c.campaign.waiters = append(c.campaign.waiters, r)
	}
	return r
}

func (c *Core) nudgedBy(from peer.ID, m *wire.Message) {
	// The only whole machine may be behind. A replica that has lost its own then leads, just to fill that one's log.
	fillsWholeReplica := m.Term != 0 && !m.NeedsCopy && m.Last.Before(c.log.last())
	switch {
	case !c.state.Members.Has(from) || c.cfg.MachineLost && !fillsWholeReplica:
	case c.reign != nil:
		c.recheckFollowers()
	default:
		c.campaign.nudgedUntil = c.now.Add(nudgePatience)
	}
}

func (c *Core) refusedBy(from peer.ID, m *wire.Message) {
	k := &c.campaign
	if !c.campaigning() || c.reign != nil {
		return
	}
	switch {
	case c.log.last().Before(m.Last):
		k.ahead = from
	case m.Term > c.state.Term && k.attempts == 1:
		k.retryAt = c.now // only the term was old, and Raft is about to adopt the new one
	}
	k.refused = k.refused || m.Raft.GetType() == raftpb.MsgVoteResp
}

func (c *Core) endCampaign(err error) {
	for _, r := range c.campaign.waiters {
		r.finish(err)
	}
	c.campaign = campaign{}
}

// pursueLeadership takes the next step towards leading, if one is wanted and due.
func (c *Core) pursueLeadership() {
	k := &c.campaign
	if c.reign != nil {
		return
	}
	if !c.campaigning() {
		*k = campaign{ballots: k.ballots, refused: k.refused}
		return
	}
	if c.doubt.Unbounded {
		k.retryAt = time.Time{}
		return
	}
	if members := c.state.Members; !members.Votes(c.cfg.Self) {
		c.notices.Doubt = true
		c.endCampaign(&Behind{Node: members.Voters[0]})
		return
	}
	committedTerm, _ := c.log.Term(c.state.Commit)
	caughtUp := k.nudgeTerm != 0 && committedTerm > k.nudgeTerm && c.state.Commit == c.log.last().Index
	if c.now.Before(k.retryAt) && !caughtUp {
		return
	}
	wait := max(min(minRetry<<min(k.attempts, 8), maxRetry), c.patience())
	k.retryAt, k.nudgeTerm = c.now.Add(wait+time.Duration(c.random.Int64N(int64(wait)))), 0
	k.attempts++

	switch {
	case c.leader != 0 && committedTerm < c.state.Term && c.heardLeaderWithin(2*maxBusyTick):
		// A rival has just won. Let it commit, or two slow replicas could depose each other for ever.
	case c.raft.BasicStatus().RaftState == raft.StateCandidate && !k.refused && len(k.ballots) > 0 && k.attempts%16 != 0:
		// The voters' disks may be slow. A new term would throw their work away.
		for _, ballot := range k.ballots {
			c.send(peer.ID(ballot.GetTo()), wire.Message{Kind: wire.Raft, Raft: ballot})
		}
	case k.ahead != 0 && k.nudges >= maxNudges:
		c.endCampaign(&Behind{Node: k.ahead})
	case k.ahead != 0:
		c.send(k.ahead, wire.Message{Kind: wire.Nudge})
		c.notices.Doubt = c.notices.Doubt || k.nudges > 0
		k.ahead, k.nudges, k.nudgeTerm = 0, k.nudges+1, committedTerm
	default:
		k.ballots, k.backers, k.refused = nil, nil, false
		_ = c.raft.Campaign() // never fails
	}
}

// noteRole follows Raft into and out of leadership.
func (c *Core) noteRole() {
	status := c.raft.BasicStatus()
	c.leader = peer.ID(status.Lead)
	leading := status.RaftState == raft.StateLeader
	if c.reign != nil && (!leading || status.GetTerm() != c.reign.term) {
		c.abandonProposals(c.reign.commit, ErrOutcomeUnknown)
		c.abdicate(ErrNotLeader)
	}
	if leading && c.reign == nil {
		c.beginReign()
	}
	if c.reign != nil {
		c.reign.commit = c.state.Commit
	}
}

// proposeWaiting appends the records that waited for the election, and adds them to
// the new leader's first messages. Raft would hold them until those were answered.
func (c *Core) proposeWaiting() {
	k := &c.campaign
	var riders []*Request
	k.waiters = slices.DeleteFunc(k.waiters, func(r *Request) bool {
		if r.record != nil {
			riders = append(riders, r)
		}
		return r.record != nil
	})
	if len(riders) == 0 {
		return
	}
	for _, r := range riders {
		c.propose(r, r.record)
	}
	if c.reign == nil {
		return
	}
	for _, out := range c.outbox {
		if m := out.Raft; m.GetType() == raftpb.MsgApp && m.GetTerm() == c.reign.term && m.GetIndex() == c.reign.firstIndex-1 {
			m.Entries, _ = c.log.Entries(c.reign.firstIndex, c.log.last().Index+1, maxAppendBytes)
		}
	}
}
