package core

import (
	"cmp"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// Step takes a message from another node.
func (c *Core) Step(from peer.ID, m *wire.Message) {
	if c.doubt.Unbounded {
		return
	}
	if m.Kind == wire.Report {
		if m.Status.Presence == wire.Absent {
			c.offerCopy(from)
		}
		return
	}
	if c.shuns(from, m) {
		return
	}
	c.activeAt = c.now
	// A log that was rolled back would make Raft panic, or refuse the leader's entries for ever.
	if last := c.log.last().Index; m.Match > last && m.Term >= c.state.Term {
		c.failure = fmt.Errorf("%w: it ends at %d, and had %d", ErrForgot, last, m.Match)
		return
	}
	switch m.Kind {
	case wire.Raft:
		c.stepRaft(from, m)
	case wire.Confirm:
		c.answerConfirm(from, m)
	case wire.Confirmed:
		c.confirmedBy(from, m)
	case wire.Nudge:
		c.nudgedBy(from, m)
	}
	if c.reign != nil && m.Term == c.state.Term {
		c.hearFollower(from, m)
	}
	if m.NeedsCopy {
		c.offerCopy(from)
	}
}

func (c *Core) stepRaft(from peer.ID, envelope *wire.Message) {
	m := envelope.Raft
	if peer.ID(m.GetFrom()) != from || peer.ID(m.GetTo()) != c.cfg.Self {
		return
	}
	last := c.log.last().Index
	current := m.GetTerm() >= c.state.Term
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		c.hearLeader(from, envelope)
	case raftpb.MsgApp:
		c.hearLeader(from, envelope)
		c.heard = envelope.History
		if len(m.GetEntries()) > 0 && c.backlogged() && c.state.Commit > c.applies.index {
			return // the leader sends them again
		}
	case raftpb.MsgSnap:
		c.hearLeader(from, envelope)
		at := m.GetSnapshot().GetMetadata()
		// Raft answers by itself when the log reaches that far after all.
		if current && at.GetIndex() > c.state.Commit && !c.log.has(wal.Position{Term: at.GetTerm(), Index: at.GetIndex()}) {
			c.notices.CopyFrom, c.gap = from, gap{from, at.GetIndex(), c.now}
			c.standstill.note(envelope.Commit, envelope.Last.Index, c.now)
			c.endCampaign(&Behind{Node: from})
			return
		}
	case raftpb.MsgAppResp:
		if m.GetTerm() == c.state.Term && m.GetIndex() > last {
			return
		}
		c.probing = m.GetReject()
	case raftpb.MsgHeartbeatResp:
		c.probing = true
	case raftpb.MsgPreVote, raftpb.MsgVote:
		m = c.doubt.screen(m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if m.GetReject() {
			c.refusedBy(from, envelope)
		} else if c.log.last().Before(c.doubt.Last) { // it may not back itself
			c.campaign.ahead = cmp.Or(c.campaign.ahead, c.doubt.Holder)
			return
		} else if m.GetType() == raftpb.MsgPreVoteResp && c.resumedBy(from, envelope.Term) {
			return
		}
	}
	_ = c.raft.Step(m) // fails only for an answer from a node that is no member
}

func (c *Core) hearLeader(from peer.ID, m *wire.Message) {
	if m.Term >= c.state.Term && from != c.cfg.Self {
		c.leaderSeenAt, c.leaderPinned = c.now, m.Pinned
		c.floor = max(c.floor, m.Floor)
		c.campaign.nudgedUntil = time.Time{}
	}
}

func (c *Core) heardLeaderWithin(d time.Duration) bool {
	return !c.leaderSeenAt.IsZero() && c.now.Sub(c.leaderSeenAt) < d
}

func (c *Core) sendRaft(m *raftpb.Message) {
	to := peer.ID(m.GetTo())
	switch m.GetType() {
	case raftpb.MsgVote:
		c.campaign.ballots = append(c.campaign.ballots, m)
	case raftpb.MsgSnap:
		// The follower fetches a copy at its own pace, and meanwhile is probed like any other.
		c.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	case raftpb.MsgApp:
		// In a run of proposals the next one brings the commit index, or else the next tick does.
		if len(m.GetEntries()) == 0 && !c.probing && c.reign != nil && c.streaming() {
			return
		}
	case raftpb.MsgHeartbeat:
		if c.reign != nil && !c.lagging(to) {
			return
		}
	}
	c.send(to, wire.Message{Kind: wire.Raft, Raft: m})
}

// send describes this replica in the message, and queues it.
func (c *Core) send(to peer.ID, m wire.Message) {
	m.Group, m.Term = c.cfg.Group, max(m.Term, c.state.Term)
	m.Commit, m.Last, m.NeedsCopy = c.state.Commit, c.log.last(), c.cfg.MachineLost
	m.History = c.historyFor(to, m.Raft)
	if c.reign != nil {
		m.Floor, m.Pinned = c.floor, c.pinned
		if f := c.reign.followers[to]; f != nil && m.Term == c.reign.term {
			m.Match = f.match
		}
		if m.Raft.GetType() == raftpb.MsgHeartbeat {
			m.Match = max(m.Match, m.Raft.GetCommit())
		}
	}
	c.outbox = append(c.outbox, Outgoing{To: to, Message: m})
}

func (c *Core) broadcast(m wire.Message) {
	for _, id := range c.reign.others {
		c.send(id, m)
	}
}
