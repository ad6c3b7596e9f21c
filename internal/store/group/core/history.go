package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// Each message carries the reigns from its sender's commit index on, which is usually one. So of two
// replicas, the one that has committed more can tell a fork. It then ignores that rival, and shows it
// the whole history. See journal/design/forked-histories.md.

// shuns reports whether a message comes from another history, of which Raft must not hear.
func (c *Core) shuns(from peer.ID, m *wire.Message) bool {
	own := wal.Lineage{History: c.log.history, Term: c.state.Term, Commit: c.state.Commit}
	if !own.Forked(wal.Lineage{History: m.History, Term: m.Term, Commit: m.Commit}) {
		delete(c.rivals, from)
		return false
	}
	if !c.rivals[from] {
		c.cfg.Logger.Warn("another replica's history has forked from this one's", "group", c.cfg.Group, "other", from.String())
	}
	c.rivals[from], c.notices.Doubt = true, true
	if kind := m.Raft.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap {
		c.notices.CopyFrom = from // which gives one only if a quorum without this replica confirms it
	}
	return true
}

func (c *Core) historyFor(to peer.ID, m *raftpb.Message) wal.History {
	switch {
	case c.rivals[to] || m.GetType() == raftpb.MsgSnap:
		return c.log.history
	case m.GetType() == raftpb.MsgApp:
		return c.log.history.Since(min(c.state.Commit, m.GetIndex()))
	}
	return c.log.history.Since(c.state.Commit)
}

// noteReigns is called before entries are added to the log.
func (c *Core) noteReigns(entries []*raftpb.Entry) {
	after, term, marks := entries[0].GetIndex()-1, entries[len(entries)-1].GetTerm(), c.heard
	if after < c.log.last().Index {
		// Only of its own proposals does a replica know that nobody was told of their commit.
		unanswered := func(e *raftpb.Entry) bool { return e.GetTerm() == c.ledTerm }
		c.notices.Overruled = append(c.notices.Overruled, slices.DeleteFunc(slices.Clone(c.log.after(after).Entries), unanswered)...)
	}
	if term != c.ledTerm && c.raft.BasicStatus().RaftState == raft.StateLeader {
		c.ledTerm, marks = term, wal.History{{Term: term, Mark: wal.NewMark(c.now, c.cfg.Seed)}}
	}
	c.log.history = c.log.history.With(after, entries, marks)
}
