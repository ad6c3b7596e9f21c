package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Progress returns how far a leader's log is on its own disk, and how far on a quorum's.
// Both are 0 on any other replica.
func (c *Core) Progress() (stored, committed uint64) {
	if c.reign == nil {
		return 0, 0
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(c.cfg.Self) {
			stored = progress.Match
		}
	})
	return stored, c.state.Commit
}

// Backlog returns the bytes that a quorum has stored, and its leader has not.
func (c *Core) Backlog() int {
	stored, committed := c.Progress()
	if stored = max(stored, c.log.base()); stored >= committed {
		return 0
	}
	return c.log.bytesBetween(stored, committed)
}

// Probe has a leader with nothing to commit append an empty entry, which no machine sees.
func (c *Core) Probe() {
	// A leader on its way out appends nothing; see propose.
	if c.reign != nil && c.state.Commit == c.log.last().Index && slices.Contains(c.state.Members.Voters, c.cfg.Self) {
		_ = c.raft.Propose(nil) // the next probe makes up for one that is dropped
	}
}
