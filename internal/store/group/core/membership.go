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

// change is a Replace in progress.
type change struct {
	request    *Request
	old, fresh peer.ID
	onlyLearns bool   // fresh is not to vote
	proposedAt uint64 // the index of its latest step
}

func (ch *change) reached(m wal.Members) bool {
	return !m.Joint() && !m.Has(ch.old) && (ch.fresh == 0 || m.Votes(ch.fresh) || ch.onlyLearns && m.Has(ch.fresh))
}

// Replace swaps a member for a new voter. Either may be 0.
func (c *Core) Replace(old, fresh peer.ID) *Request {
	voters := c.state.Members.Voters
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
func (c *Core) Enrol(learner peer.ID) *Request {
	request := c.Replace(0, learner)
	if c.reign != nil && c.reign.change != nil && c.reign.change.request == request {
		c.reign.change.onlyLearns = true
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
	var next raftpb.ConfChangeV2
	switch {
	case ch.reached(members):
		c.finishChange()
		return
	case ch.fresh != 0 && !members.Has(ch.fresh) && len(members.Learners) > 0:
		next.Changes = append(next.Changes, step(raftpb.ConfChangeRemoveNode, members.Learners[0])) // left by a failed change
	case ch.fresh != 0 && !members.Has(ch.fresh):
		next.Changes = append(next.Changes, step(raftpb.ConfChangeAddLearnerNode, ch.fresh))
	case slices.Contains(members.Learners, ch.old):
		next.Changes = append(next.Changes, step(raftpb.ConfChangeRemoveNode, ch.old))
	case ch.fresh != 0 && !members.Votes(ch.fresh) && !c.within(ch.fresh, promoteLagBytes):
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
