package core

import (
	"slices"
	"time"

	"tidewell/internal/peer"
)

// A quorum commits without its slowest follower, which could so fall behind without bound, and
// the next quorum may need it. So while a voter is catching up, a leader slows its proposers down,
// by applying their records no faster than Tuning.PacedBytesPerSecond. Commits that stay below that rate
// never wait, and a voter that makes no progress is given up.
const (
	stallPatience = 3 * time.Second
	paceSlack     = 100 * time.Millisecond // lets short bursts pass
)

// within reports whether a member has a machine, and all of the committed log but so many bytes.
func (c *Core) within(id peer.ID, lagBytes int) bool {
	f := c.reign.followers[id]
	return !f.needsCopy && f.match >= max(c.state.Members.Index, c.log.base()) &&
		c.log.bytesBetween(min(f.match, c.state.Commit), c.state.Commit) <= lagBytes
}

// farBehind reports whether a member lacks over half of what a leader keeps in memory for it.
func (c *Core) farBehind(id peer.ID) bool { return !c.within(id, 4*c.cfg.RetainBytes) }

// Lagging returns the voters that a leader knows to be far behind, or has not heard from.
func (c *Core) Lagging() []peer.ID {
	if c.reign == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.state.Members.Voters), func(id peer.ID) bool { return id == c.cfg.Self || !c.farBehind(id) })
}

// CatchingUp reports whether a leader has a voter that is far behind, and on its way.
func (c *Core) CatchingUp() bool {
	return c.reign != nil && slices.ContainsFunc(c.reign.others, func(id peer.ID) bool {
		f := c.reign.followers[id]
		return (f.takingDiff || c.now.Sub(f.advancedAt) < stallPatience) && c.state.Members.Votes(id) && c.farBehind(id)
	})
}

// standstill is since when a leader's commit index has stood where it is, with entries waiting. The zero value is none.
type standstill struct {
	commit uint64
	since  time.Time
}

func (s *standstill) note(commit, last uint64, now time.Time) {
	if commit >= last {
		*s = standstill{}
	} else if commit != s.commit {
		*s = standstill{commit, now}
	}
}

// AwaitsDiff reports whether nothing commits, while this voter needs a diff or this leader sends one to a voter.
func (c *Core) AwaitsDiff() bool {
	if since := c.standstill.since; since.IsZero() || c.now.Sub(since) < 2*maxBusyTick {
		return false
	} else if c.reign == nil {
		return c.Ahead() != 0 && c.state.Members.Votes(c.cfg.Self)
	}
	return slices.ContainsFunc(c.reign.others, func(id peer.ID) bool { return c.reign.followers[id].takingDiff && c.state.Members.Votes(id) })
}

// noteMatch takes in how far Raft says that a follower's log has come.
func (c *Core) noteMatch(id peer.ID, match uint64) {
	f := c.reign.followers[id]
	advanced := match > f.match
	if f.match = match; advanced || !c.farBehind(id) {
		f.advancedAt = c.now
	}
}

// pacing spares the records of earlier terms, for which a takeover waits.
func (c *Core) pacing() bool { return c.CatchingUp() && c.applies.index >= c.reign.firstIndex }

// paced reports whether the next records must wait.
func (c *Core) paced() bool { return c.now.Before(c.pacedUntil) && c.pacing() }

// charge counts records that are being applied against the pace.
func (c *Core) charge(bytes int) {
	if c.pacing() {
		cost := time.Duration(bytes) * time.Second / time.Duration(c.cfg.PacedBytesPerSecond)
		c.pacedUntil = c.now.Add(max(min(c.pacedUntil.Sub(c.now), 0), -paceSlack) + cost)
	}
}
