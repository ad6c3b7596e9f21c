package core

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
)

// promoteLagBytes is how far behind a learner may be when it becomes a voter.
const promoteLagBytes = 4 << 20

// goal is how far a change takes its fresh member.
type goal uint8

const (
	votes goal = iota
	isListed
	hasCaughtUp
)

// change is a Replace in progress.
type change struct {
	request    *Request
	old, fresh peer.ID
	goal       goal
	proposedAt uint64 // the index of its latest step
	probedAt   uint64 // the index of the entry that a pair must store before it is left alone
}

func (ch *change) reached(m wal.Members) bool {
	return !m.Joint() && !m.Has(ch.old) && (ch.fresh == 0 || m.Votes(ch.fresh) || ch.goal != votes && m.Has(ch.fresh))
}

// leavesPair reports whether a change takes the vote from one of three.
func leavesPair(m wal.Members, old, fresh peer.ID) bool {
	return fresh == 0 && len(m.Voters) == 3 && slices.Contains(m.Voters, old)
}

// Replace swaps a member for a new voter. Either may be 0. Dropping one voter of three
// waits until the other two are seen to commit, and goes before a change that waits for a copy.
func (c *Core) Replace(old, fresh peer.ID) *Request {
	members := c.state.Members
	voters := members.Voters
	if r := c.reign; r != nil && r.change != nil && r.change.fresh != 0 && leavesPair(members, old, fresh) && !members.Joint() && c.pendingChanges() == 0 {
		c.Withdraw(r.change.request, errors.New("a voter is dropped first"))
	}
	switch {
	case c.reign == nil:
		return Failed(ErrNotLeader)
	case c.reign.change != nil:
		return Failed(errors.New("another change of members is in progress"))
	case old == fresh:
		return Failed(fmt.Errorf("node %v cannot replace itself", old))
	case fresh == 0 && slices.Equal(voters, []peer.ID{old}):
		return Failed(errors.New("the last voter cannot be removed"))
	case fresh != 0 && (wal.Members{Voters: []peer.ID{fresh}}).Validate() != nil:
		return Failed(fmt.Errorf("%v is not a node ID", fresh))
	case fresh != 0 && len(voters) >= wal.MaxMembers && !slices.Contains(voters, old) && !slices.Contains(voters, fresh):
		return Failed(fmt.Errorf("a group has at most %d voters", wal.MaxMembers))
	}
	c.activeAt = c.now
	c.reign.change = &change{request: newRequest(), old: old, fresh: fresh}
	return c.reign.change.request
}

// Enrol adds a learner, and waits for nothing from it.
func (c *Core) Enrol(learner peer.ID) *Request { return c.addLearner(learner, isListed) }

// Train does all of a Replace but its last step: the node becomes the only learner, and catches up.
func (c *Core) Train(learner peer.ID) *Request { return c.addLearner(learner, hasCaughtUp) }

func (c *Core) addLearner(learner peer.ID, g goal) *Request {
	request := c.Replace(0, learner)
	if c.reign != nil && c.reign.change != nil && c.reign.change.request == request {
		c.reign.change.goal = g
	}
	return request
}

// pursueChange proposes the next step of a Replace. Raft leaves a joint configuration by itself.
func (c *Core) pursueChange() {
	ch, members := c.reign.change, c.state.Members
	if ch == nil || members.Joint() || c.applies.index < max(ch.proposedAt, members.Index) || c.pendingChanges() > 0 {
		return
	}
	step := func(kind raftpb.ConfChangeType, id peer.ID) *raftpb.ConfChangeSingle {
		return &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))}
	}
	// A failed change may have left one.
	stale := slices.IndexFunc(members.Learners, func(id peer.ID) bool { return id != ch.old && id != ch.fresh })
	joins := ch.fresh != 0 && !members.Votes(ch.fresh)
	var next raftpb.ConfChangeV2
	switch {
	case joins && ch.goal != isListed && stale >= 0:
		next.Changes = append(next.Changes, step(raftpb.ConfChangeRemoveNode, members.Learners[stale]))
	case ch.reached(members) && (ch.goal != hasCaughtUp || !joins || c.within(ch.fresh, promoteLagBytes)):
		c.finishChange()
		return
	case ch.fresh != 0 && !members.Has(ch.fresh):
		next.Changes = append(next.Changes, step(raftpb.ConfChangeAddLearnerNode, ch.fresh))
	case slices.Contains(members.Learners, ch.old) && !joins: // until then it may return
		next.Changes = append(next.Changes, step(raftpb.ConfChangeRemoveNode, ch.old))
	case joins && !c.within(ch.fresh, promoteLagBytes), leavesPair(members, ch.old, ch.fresh) && !c.pairCommits(ch):
		return
	case ch.fresh == 0 && len(members.Voters) == 1:
		c.reign.change = nil
		ch.request.finish(errors.New("the last voter cannot be removed"))
		return
	default:
		next.Transition = raftpb.ConfChangeTransitionJointImplicit.Enum()
		if ch.fresh != 0 {
			next.Changes = append(next.Changes, step(raftpb.ConfChangeAddNode, ch.fresh))
		}
		if members.Has(ch.old) {
			next.Changes = append(next.Changes, step(raftpb.ConfChangeRemoveNode, ch.old))
		}
	}
	ch.proposedAt = c.log.last().Index + 1
	_ = c.raft.ProposeConfChange(&next) // a dropped step leaves the caller to its deadline
}

// pairCommits reports whether both voters that are to stay have their data, and have stored an entry that came after the request.
// Else the one that is to go could commit its own leaving on its return, and leave a pair that commits nothing.
func (c *Core) pairCommits(ch *change) bool {
	if ch.probedAt == 0 {
		ch.probedAt = c.log.last().Index + 1
		_ = c.raft.Propose(nil) // as for a dropped step
	}
	stored, _ := c.Progress()
	return !slices.ContainsFunc(c.state.Members.Voters, func(id peer.ID) bool {
		if f := c.reign.followers[id]; f != nil {
			return id != ch.old && (f.needsCopy || f.match < ch.probedAt)
		}
		return id != ch.old && stored < ch.probedAt
	})
}

func (c *Core) finishChange() {
	c.reign.change.request.finish(nil)
	c.reign.change = nil
}

// pendingChanges counts the changes of members in the log that are not in force yet.
func (c *Core) pendingChanges() (count int) {
	for _, entry := range c.log.after(max(c.state.Members.Index, c.applies.index)).Entries {
		if entry.GetType() != raftpb.EntryNormal {
			count++
		}
	}
	return count
}

func (c *Core) applyChange(entry *raftpb.Entry) {
	var decoded raftpb.ConfChangeV2
	if err := proto.Unmarshal(entry.GetData(), &decoded); err != nil {
		c.failure = fmt.Errorf("decode change of members at %d: %w", entry.GetIndex(), err)
		return
	}
	before, conf := c.state.Members, c.raft.ApplyConfChange(&decoded)
	members := wal.Members{
		Index: entry.GetIndex(), Voters: convert[peer.ID](conf.GetVoters()),
		Outgoing: convert[peer.ID](conf.GetVotersOutgoing()), Learners: convert[peer.ID](conf.GetLearners()),
	}
	c.state.Members, c.writes.dirty = members, true
	c.notices.Departed = append(c.notices.Departed, slices.DeleteFunc(before.All(), members.Has)...)
	if c.reign != nil {
		c.listFollowers()
		if ch := c.reign.change; ch != nil && ch.old == c.cfg.Self && ch.reached(members) {
			c.finishChange() // before Raft's stepping down fails it
		}
		c.noteRole()
	}
}

// Configurations returns each set of members by which a leader may have committed entries that a log does not know of.
func Configurations(log wal.Contents) ([]wal.Members, error) {
	now := wal.Members{Voters: log.Members.Voters, Outgoing: log.Members.Outgoing}
	all := []wal.Members{now}
	if now.Joint() { // a leader goes by the earlier voters until it knows that the change is committed
		all = append(all, wal.Members{Voters: now.Outgoing})
	}
	for _, entry := range log.Entries {
		if entry.GetType() == raftpb.EntryNormal || entry.GetIndex() <= log.Members.Index {
			continue
		}
		var decoded raftpb.ConfChangeV2
		if err := proto.Unmarshal(entry.GetData(), &decoded); err != nil {
			return nil, fmt.Errorf("decode change of members at %d: %w", entry.GetIndex(), err)
		}
		next := wal.Members{Voters: slices.Clone(now.Voters)}
		if _, enters := decoded.EnterJoint(); enters {
			next.Outgoing = now.Voters
		}
		for _, step := range decoded.GetChanges() {
			node := peer.ID(step.GetNodeId())
			if next.Voters = slices.DeleteFunc(next.Voters, func(id peer.ID) bool { return id == node }); step.GetType() == raftpb.ConfChangeAddNode {
				next.Voters = append(next.Voters, node)
			}
		}
		now, all = next, append(all, next)
	}
	return all, nil
}

func confState(m wal.Members) *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters: convert[uint64](m.Voters), VotersOutgoing: convert[uint64](m.Outgoing),
		Learners: convert[uint64](m.Learners), AutoLeave: new(m.Joint()),
	}
}

func convert[To, From ~uint64](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}
