package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
)

// commitNoteDelay is how long a new commit index waits for a write to carry it.
const commitNoteDelay = 200 * time.Millisecond

// Write is one group commit: all that has changed since the last.
type Write struct {
	wal.Contents
	Whole  bool // it replaces the log, instead of being appended
	Shrink bool // the replica is coming to rest, so give back spare space
	Note   bool // only the commit index is new, so it needs no sync
}

type writes struct {
	dirty       bool
	dirtyAfter  uint64 // if dirtyTail, the entries after this one are not written yet
	dirtyTail   bool
	rewrite     bool
	inProgress  bool
	appended    bool              // the file has grown since it was last shrunk
	noteAt      time.Time         // zero unless the commit index has risen since the last write
	waitingNext []*raftpb.Message // acknowledgements that the next write releases
	waitingThis []*raftpb.Message // and those that the one in progress releases
}

type applies struct {
	index         uint64 // applied up to here
	lastRecord    uint64
	queued        []*raftpb.Message
	inProgress    []*raftpb.Message
	checkpointing *wal.State // what the checkpoint in progress will cover
	urged         bool       // the machine wants a checkpoint
}

// noteHardState lets a new commit index wait. Raft can do without it, but only it proves that a fork has lost an acknowledged write.
func (c *Core) noteHardState(hard *raftpb.HardState) {
	if raft.IsEmptyHardState(hard) {
		return
	}
	term, vote := hard.GetTerm(), peer.ID(hard.GetVote())
	c.writes.dirty = c.writes.dirty || term != c.state.Term || vote != c.state.Vote
	if hard.GetCommit() > c.state.Commit && c.writes.noteAt.IsZero() {
		c.writes.noteAt = c.now.Add(commitNoteDelay)
	}
	c.state.Term, c.state.Vote, c.state.Commit = term, vote, hard.GetCommit()
}

func (c *Core) queueEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	c.noteReigns(entries)
	c.log.append(entries)
	w := &c.writes
	if after := entries[0].GetIndex() - 1; !w.dirtyTail || after < w.dirtyAfter {
		w.dirtyAfter = after
	}
	w.dirty, w.dirtyTail = true, true
}

// afterWrite holds acknowledgements until all that came before them is on disk.
func (c *Core) afterWrite(responses []*raftpb.Message) {
	switch w := &c.writes; {
	case w.dirty:
		w.waitingNext = append(w.waitingNext, responses...)
	case w.inProgress:
		w.waitingThis = append(w.waitingThis, responses...)
	default:
		c.deliver(responses)
	}
}

func (c *Core) deliver(responses []*raftpb.Message) {
	for _, m := range responses {
		if peer.ID(m.GetTo()) == c.cfg.Self {
			_ = c.raft.Step(m) // fails only once this replica is no member
		} else {
			c.sendRaft(m)
		}
	}
}

// NextWrite returns what to store, if anything. Call Written once it is durable.
func (c *Core) NextWrite() (Write, bool) {
	w := &c.writes
	shrink := w.appended && c.quiet() && !c.checkpointDue() && c.applies.checkpointing == nil
	note := !w.dirty && !w.rewrite && !shrink
	if w.inProgress || note && (w.noteAt.IsZero() || c.now.Before(w.noteAt)) {
		return Write{}, false
	}
	write := Write{Whole: w.rewrite || shrink, Shrink: shrink, Note: note}
	switch {
	case write.Whole:
		write.Contents = c.log.after(c.retainAfter(c.cfg.RetainBytes))
	case w.dirtyTail:
		write.Contents = c.log.after(w.dirtyAfter)
	default:
		write.Contents = c.log.after(c.log.last().Index)
	}
	*w = writes{inProgress: true, appended: !shrink, waitingThis: w.waitingNext}
	return write, true
}

// Written reports that the last write is durable.
func (c *Core) Written() {
	responses := c.writes.waitingThis
	c.writes.inProgress, c.writes.waitingThis = false, nil
	if len(responses) > 0 {
		c.activeAt = c.now
	}
	c.deliver(responses)
}

// retainAfter returns the index after which the log is worth keeping: all that the
// machine would have to apply again, and up to limitBytes more for members that lack it.
func (c *Core) retainAfter(limitBytes int) uint64 {
	checkpoint := c.state.Checkpoint
	return min(checkpoint, max(c.floor, c.log.reach(checkpoint, limitBytes)))
}

func (c *Core) backlogged() bool {
	return c.log.bytesBetween(c.applies.index, c.log.last().Index) > maxBacklogBytes
}

// queueApply changes the membership at once, and leaves the records for the machine.
func (c *Core) queueApply(m *raftpb.Message) {
	for _, entry := range m.GetEntries() {
		if entry.GetType() != raftpb.EntryNormal && entry.GetIndex() > c.state.Members.Index {
			c.applyChange(entry)
		}
	}
	if c.cfg.MachineLost {
		c.deliver(m.GetResponses())
	} else {
		c.applies.queued = append(c.applies.queued, m)
	}
}

// Record is a committed record. The caller fills in the machine's verdict.
type Record struct {
	Index   uint64
	Data    []byte
	Verdict any
}

// NextApply returns the records to apply, if any. Call Applied with them afterwards.
func (c *Core) NextApply() (records []Record, ok bool) {
	a := &c.applies
	if len(a.inProgress) > 0 || len(a.queued) == 0 || c.paced() || c.patch != nil {
		return nil, false
	}
	a.inProgress, a.queued = a.queued, nil
	bytes := 0
	for _, m := range a.inProgress {
		for _, entry := range m.GetEntries() {
			if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
				records = append(records, Record{Index: entry.GetIndex(), Data: entry.GetData()})
				bytes += len(entry.GetData())
			}
		}
	}
	c.charge(bytes)
	return records, true
}

// Applied reports that the machine has the records from NextApply, and what it now gives as its index.
func (c *Core) Applied(records []Record, machineIndex uint64) {
	a := &c.applies
	for _, record := range records {
		if len(c.proposals) > 0 && c.proposals[0].Index == record.Index {
			c.proposals[0].Verdict = record.Verdict
			c.proposals[0].finish(nil)
			c.proposals[0], c.proposals = nil, c.proposals[1:]
		}
	}
	for _, m := range a.inProgress {
		a.index = m.GetEntries()[len(m.GetEntries())-1].GetIndex()
		c.deliver(m.GetResponses())
	}
	a.inProgress, a.lastRecord, c.activeAt = nil, min(machineIndex, a.index), c.now
}

// HeldBytes returns the size of the log in memory.
func (c *Core) HeldBytes() int { return c.log.bytesBetween(c.log.base(), c.log.last().Index) }

// SetShare bounds what this log holds since its checkpoint, and again what it keeps for followers, while the node's logs together hold much. Zero is no bound.
func (c *Core) SetShare(bytes int) { c.shareBytes = bytes }

func (c *Core) share(bytes int) int { return min(bytes, cmp.Or(c.shareBytes, bytes)) }

func (c *Core) checkpointDue() bool {
	unsaved := c.log.bytesBetween(c.state.Checkpoint, c.applies.index)
	return unsaved >= c.share(c.cfg.CheckpointBytes) || unsaved > 0 && (c.applies.urged || c.quiet())
}

// UrgeCheckpoint makes a checkpoint due, however little has been applied since the last.
func (c *Core) UrgeCheckpoint() { c.applies.urged = true }

// NextCheckpoint reports whether the machine should checkpoint now. Call Checkpointed afterwards.
func (c *Core) NextCheckpoint() bool {
	a := &c.applies
	if a.checkpointing != nil || !c.checkpointDue() || c.patch != nil {
		return false
	}
	a.checkpointing, a.urged = &wal.State{Checkpoint: a.index, LastRecord: a.lastRecord}, false
	return true
}

// Checkpointed reports that the checkpoint is durable, so that the log can be cut.
func (c *Core) Checkpointed() {
	covered := c.applies.checkpointing
	c.state.Checkpoint, c.state.LastRecord = covered.Checkpoint, covered.LastRecord
	c.applies.checkpointing = nil
	c.writes.rewrite, c.writes.appended = true, true
	retainBytes := max(c.share(8*c.cfg.RetainBytes), c.cfg.RetainBytes) // with less, a follower that keeps up would need diffs
	if c.copies > 0 || c.now.Sub(c.copiedAt) < installTime {
		retainBytes = 64 * c.cfg.RetainBytes
	}
	c.log.dropThrough(c.retainAfter(retainBytes))
}

func (c *Core) restAt() time.Time {
	if c.pinned || c.leaderPinned {
		return c.activeAt.Add(c.cfg.PinnedLinger)
	}
	return c.activeAt.Add(c.cfg.Linger)
}

// quiet reports whether nothing has happened for long enough to tidy up.
func (c *Core) quiet() bool {
	a := &c.applies
	return !c.now.Before(c.restAt()) && len(a.queued) == 0 && len(a.inProgress) == 0
}

// Rested reports whether the replica can be unloaded: unused, checkpointed, and with its log cut.
func (c *Core) Rested() bool {
	w := &c.writes
	return !c.pinned && c.quiet() && c.copies == 0 && c.patch == nil && !c.campaigning() &&
		!c.checkpointDue() && c.applies.checkpointing == nil && !w.dirty && !w.inProgress && !w.appended
}

// Settled reports whether every member is known to have all that this replica has.
func (c *Core) Settled() bool {
	last, members := c.log.last().Index, c.state.Members
	if c.reign != nil && c.anyLagging() {
		return false
	}
	return c.state.Commit == last && c.floor >= last && !c.cfg.MachineLost && !members.Joint() && members.Has(c.cfg.Self)
}
