package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
	"tidewell/internal/wait"
)

// A copy is a donor's whole replica: its term, a snapshot of its machine, and
// every entry after that. It is the only way for a node to get a replica of an
// existing group, be it a new learner, a voter that missed Create, or one whose
// log is damaged.
//
// Such a node may have forgotten votes and acknowledgements, so it says nothing
// until it has a copy that covers them. A copy does if the donor was confirmed
// as leader, by a quorum without that node, after the node asked. No later term
// can then rest on what was forgotten, and whatever the node acknowledged is in
// the donor's log or can no longer commit.

const (
	offerInterval = 100 * time.Millisecond
	// installTime is how long after a copy the entries that follow it are still kept for its receiver.
	installTime = 5 * time.Second
)

// gap is a leader's word that this replica lacks committed entries, which only a copy can bring.
type gap struct {
	leader  peer.ID
	upTo    uint64
	heardAt time.Time
}

// Ahead returns the leader whose copy this replica needs before it could lead, or 0. A leader with a caller repeats that with
// each tick, so older word is dropped: that leader may be gone, and a campaign finds the next.
func (c *Core) Ahead() peer.ID {
	if c.state.Commit >= c.gap.upTo || c.now.Sub(c.gap.heardAt) > 5*maxBusyTick {
		return 0
	}
	return c.gap.leader
}

// MaxDiffEntries bounds how far back a diff reaches. A salvaged log leaps further, since
// its history may differ from the one that other replicas have applied.
const MaxDiffEntries = 1 << 31

func (c *Core) offerCopy(to peer.ID) {
	if c.cfg.MachineLost {
		return
	}
	if c.reign == nil {
		if c.paired(to) {
			c.send(to, wire.Message{Kind: wire.Offer})
		}
	} else if f := c.reign.followers[to]; f != nil {
		f.needsCopy = true
		// Without a quorum the copy would only wait, and keep other groups' copies from that node.
		awaitsQuorum := len(c.reign.rounds.vouches) > 0 && !c.paired(to)
		if c.now.Sub(f.offeredAt) >= offerInterval && !awaitsQuorum {
			f.offeredAt = c.now
			c.send(to, wire.Message{Kind: wire.Offer})
		}
	}
}

// paired is false for a log that is short of what its replica may have forgotten. Its members may be long outdated.
func (c *Core) paired(other peer.ID) bool {
	return !c.log.last().Before(c.doubt.Last) && Paired(c.state.Members, c.pendingChanges(), []peer.ID{min(c.cfg.Self, other), max(c.cfg.Self, other)})
}

// Paired reports whether two nodes, in order, are the only voters of a set that must agree, by the log of one
// of them. There is then no quorum without the other, and no need for one: nothing was ever decided that this log lacks.
func Paired(m wal.Members, pendingChanges int, pair []peer.ID) bool {
	// The pair's say ends only with a change that this log has: the next, or the one after.
	// It begins with the second step of a change, as the other may commit with the third until it knows of the first.
	if slices.Equal(m.Voters, pair) {
		return pendingChanges == 1 || pendingChanges == 0 && !m.Joint()
	}
	return slices.Equal(m.Outgoing, pair) && pendingChanges == 0
}

// Copy is a copy being sent.
type Copy struct {
	// Vouched ends without an error once the donor may take its machine's snapshot.
	Vouched *Request
	// Since, unless 0, is a record of this replica's history that the receiver's machine has applied.
	Since uint64

	to      peer.ID
	paired  bool
	term    uint64
	patched *follower // nil unless this leader sends it a diff
}

// BeginCopy starts a copy for a node that has just asked, and has applied the records up to since.
// EndCopy must follow.
func (c *Core) BeginCopy(to peer.ID, since uint64) *Copy {
	c.copies++
	cp := &Copy{to: to, paired: c.paired(to), term: c.state.Term}
	if since <= c.state.Commit && c.state.Commit-since < MaxDiffEntries {
		cp.Since = since
	}
	if c.reign != nil && cp.Since > 0 {
		if cp.patched = c.reign.followers[to]; cp.patched != nil {
			cp.patched.takingDiff = true
		}
	}
	switch {
	case !c.state.Members.Has(to):
		cp.Vouched = Failed(fmt.Errorf("node %v is not a member", to))
	case c.cfg.MachineLost:
		cp.Vouched = Failed(ErrDamaged)
	case c.patch != nil || c.reign == nil && c.doubt.Unbounded:
		cp.Vouched = Failed(errors.New("replica is catching up"))
	case cp.paired:
		cp.Vouched = Failed(nil)
	case c.reign == nil:
		cp.Vouched = Failed(ErrNotLeader)
	default:
		cp.Vouched = c.reign.rounds.vouches.join(c.reign.rounds.begun + 1)
	}
	return cp
}

// CopyLog returns the log that goes with a snapshot of the machine at an index.
// Nothing may have been applied since the snapshot.
func (c *Core) CopyLog(cp *Copy, snapshotIndex uint64) (wal.Contents, error) {
	if cp.paired && !c.paired(cp.to) || !cp.paired && (c.reign == nil || c.reign.term != cp.term) {
		return wal.Contents{}, ErrNotLeader
	}
	// Only records count in a machine's index, and it may be ahead of what is known to be committed.
	index := max(snapshotIndex, c.applies.index)
	if index > c.log.last().Index {
		return wal.Contents{}, errors.New("machine is ahead of the log")
	}
	if c.pendingChanges() > 0 {
		index = c.applies.index // the copy must not skip a change of members that is not in force yet
	}
	// Waiting for the commit index could take for ever: both followers may need a copy before they can raise it.
	log := c.log.after(index)
	log.Commit, log.Checkpoint, log.LastRecord, log.Vote = max(log.Commit, index), index, snapshotIndex, c.cfg.Self
	return log, nil
}

// BeginPatch keeps the replica loaded, and hands out no more work for its machine. The
// request ends once the machine has none in progress. EndPatch or Stop must follow.
func (c *Core) BeginPatch() *Request {
	c.patch = newRequest()
	return c.patch
}

func (c *Core) pursuePatch() {
	if a := &c.applies; c.patch != nil && !wait.Closed(c.patch.done) && len(a.inProgress) == 0 && a.checkpointing == nil && c.copies == 0 {
		c.patch.finish(nil)
	}
}

// EndPatch lets the machine's other work go on.
func (c *Core) EndPatch() { c.patch, c.activeAt = nil, c.now }

// EndCopy reports that a copy has been sent whole, or given up.
func (c *Core) EndCopy(cp *Copy, whole bool) {
	if f := cp.patched; f != nil {
		if f.takingDiff = false; whole {
			f.advancedAt = c.now
		}
	}
	c.copies--
	c.activeAt, c.copiedAt = c.now, c.now
}

// Merge returns the log that a replica with an intact log of its own keeps when it
// takes a copy's machine. It reports false if the two do not fit.
func Merge(own, copied wal.Contents) (wal.Contents, bool) {
	merged := copied
	if own.Term >= copied.Term {
		merged.Term, merged.Vote = own.Term, own.Vote
	}
	if copied.Base.Index < own.Base.Index {
		return wal.Contents{}, false
	}
	if at, ok := own.At(copied.Base.Index); ok && at == copied.Base {
		if applied, ahead := copied.At(copied.LastRecord); ahead {
			if at, _ := own.At(applied.Index); at != applied {
				return wal.Contents{}, false // the copy's machine has a record that this log lacks
			}
		}
		// Its own later entries may have been acknowledged, so they stay, and the donor's cannot.
		// The donor's members are usable only if they date from the part in common.
		merged.Entries = own.Entries[copied.Base.Index-own.Base.Index:]
		merged.History = copied.Reigns().With(copied.Base.Index, merged.Entries, own.Reigns())
		merged.Commit = max(own.Commit, copied.Base.Index)
		if own.Members.Index >= copied.Members.Index {
			merged.Members = own.Members
		} else if copied.Members.Index > merged.Commit {
			return wal.Contents{}, false
		}
	}
	return merged, true
}
