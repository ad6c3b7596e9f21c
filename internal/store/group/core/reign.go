package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
)

// A leader ticks only while something is unanswered, and more slowly the longer that lasts.
const (
	minTick     = 50 * time.Millisecond
	maxBusyTick = 200 * time.Millisecond // while a caller waits
	maxTick     = 2 * time.Second        // for a straggler alone
)

// reign is this replica's leadership of one term.
type reign struct {
	term       uint64
	firstIndex uint64 // of the empty entry that opens the term
	commit     uint64
	deposed    chan struct{}

	others    []peer.ID // sorted
	followers map[peer.ID]*follower
	announced bool // the followers have been told that all is settled
	unpinned  bool // they have yet to be told that it is no longer in use

	tickAt   time.Time
	tickWait time.Duration
	answered bool // since the last tick, by a follower that was lagging

	proposedAt [2]time.Time // of the last proposal, and the one before

	rounds rounds
	change *change
}

// follower is what a leader knows of a member.
type follower struct {
	match     uint64 // Raft's figure, as of the last govern
	commit    uint64 // it knows that the log is committed up to here
	round     uint64 // the last that it confirmed
	needsCopy bool
	offeredAt time.Time

	takingDiff bool
	advancedAt time.Time // when it last made progress, or had none to make
}

func (c *Core) beginReign() {
	c.reign = &reign{
		term: c.state.Term, firstIndex: c.log.last().Index, deposed: make(chan struct{}),
		followers: map[peer.ID]*follower{}, tickWait: minTick,
	}
	c.campaign = campaign{waiters: c.campaign.waiters}
	c.leaderPinned = false
	c.listFollowers()
}

func (c *Core) listFollowers() {
	r := c.reign
	r.others = slices.DeleteFunc(c.state.Members.All(), func(id peer.ID) bool { return id == c.cfg.Self })
	followers := make(map[peer.ID]*follower, len(r.others))
	for _, id := range r.others {
		if followers[id] = r.followers[id]; followers[id] == nil {
			followers[id] = &follower{}
		}
	}
	r.followers = followers
}

// abdicate ends the reign, if there is one.
func (c *Core) abdicate(err error) {
	r := c.reign
	if r == nil {
		return
	}
	c.reign = nil
	close(r.deposed)
	r.rounds.fail(err)
	if r.change != nil {
		r.change.request.finish(err)
	}
	if len(c.campaign.waiters) > 0 {
		c.campaign.retryAt = c.now.Add(minRetry)
	}
}

// Deposed returns a channel that is closed when the present leadership ends, or nil if
// there is none or it has yet to apply the earlier commits.
func (c *Core) Deposed() <-chan struct{} {
	if c.reign == nil || c.applies.index < c.reign.firstIndex {
		return nil
	}
	return c.reign.deposed
}

func (c *Core) hearFollower(from peer.ID, m *wire.Message) {
	if f := c.reign.followers[from]; f != nil {
		c.reign.answered = c.reign.answered || c.lagging(from)
		f.commit, f.needsCopy = max(f.commit, m.Commit), m.NeedsCopy
	}
}

// recheckFollowers has the leader hear from each member again.
func (c *Core) recheckFollowers() {
	for _, f := range c.reign.followers {
		f.commit = 0
	}
	c.reign.tickAt, c.reign.tickWait = c.now, minTick
}

func (c *Core) lagging(id peer.ID) bool {
	f := c.reign.followers[id]
	return f != nil && (f.match < c.log.last().Index || f.commit < c.state.Commit || f.needsCopy)
}

// streaming reports whether proposals are coming one after another.
func (c *Core) streaming() bool {
	r := c.reign
	return c.now.Sub(r.proposedAt[1]) < minTick && r.change == nil && !c.state.Members.Joint()
}

func (c *Core) anyLagging() bool { return slices.ContainsFunc(c.reign.others, c.lagging) }

// govern does a leader's share of Advance.
func (c *Core) govern() {
	if c.proposeWaiting(); c.reign == nil {
		return
	}
	r := c.reign
	floor := c.state.Commit
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if r.followers[peer.ID(id)] != nil {
			c.noteMatch(peer.ID(id), progress.Match)
			floor = min(floor, progress.Match)
		}
	})
	c.floor = max(c.floor, floor)
	c.standstill.note(c.state.Commit, c.log.last().Index, c.now)
	if c.applies.index >= r.firstIndex {
		c.endCampaign(nil)
		c.pursueChange()
	}
	c.pursueRounds()
	c.tick()
}

func (c *Core) tick() {
	r := c.reign
	busy := c.state.Commit < c.log.last().Index || r.rounds.open() || r.change != nil
	unsettled := c.anyLagging() || c.state.Commit < c.log.last().Index
	r.announced = r.announced && !unsettled
	if busy && r.tickWait > maxBusyTick {
		r.tickAt, r.tickWait = time.Time{}, minTick
	}
	switch {
	case !busy && !unsettled && r.announced:
		r.tickAt, r.tickWait = time.Time{}, minTick
		return
	case r.tickAt.IsZero():
		r.tickAt = c.now.Add(max(r.tickWait, c.patience()))
		return
	case c.now.Before(r.tickAt):
		return
	}
	c.raft.Tick()
	c.repeatRound()
	if !unsettled && !r.announced {
		c.broadcast(wire.Message{Kind: wire.Confirm}) // carries the floor, so that followers can cut their logs
		r.announced = true
	} else if r.unpinned { // a straggler may never let it settle
		for _, id := range slices.DeleteFunc(slices.Clone(r.others), c.lagging) {
			c.send(id, wire.Message{Kind: wire.Confirm})
		}
	}
	r.unpinned = false
	switch {
	case r.answered:
		r.tickWait = minTick
	case busy:
		r.tickWait = min(2*r.tickWait, maxBusyTick)
	default:
		r.tickWait = min(2*r.tickWait, maxTick)
	}
	r.tickAt, r.answered = c.now.Add(max(r.tickWait, c.patience())), false
}
