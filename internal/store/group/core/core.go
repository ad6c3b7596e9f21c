// Package core is the protocol of one loaded replica: Raft, with elections on
// demand, confirmation rounds, membership changes and compaction. It does no
// I/O, starts no goroutine and reads no clock.
//
// The caller tells it the time with At, makes calls, and then calls Advance.
// After that it sends the Outbox and starts the work that NextWrite, NextApply
// and NextCheckpoint hand out. Those three run side by side, one of each at a
// time. It calls Advance again at Deadline. A Core is not safe for concurrent use.
package core

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// Errors. Package group documents those that reach its callers.
var (
	ErrNotLeader      = errors.New("replica is not the leader")
	ErrOutcomeUnknown = errors.New("outcome of the proposal is unknown")
	ErrDamaged        = errors.New("replica is damaged")
	ErrBusy           = errors.New("too many records are waiting to commit")
	// ErrForgot means that the leader holds an acknowledgement of entries that this log lacks.
	ErrForgot = errors.New("log has lost acknowledged entries")
)

// Behind is the error of a Lead that cannot win soon. Node is ahead: ask there.
type Behind struct{ Node peer.ID }

func (b *Behind) Error() string { return fmt.Sprintf("replica is behind the one on node %v", b.Node) }

const (
	maxAppendBytes   = 1 << 20
	maxInflightBytes = 4 << 20
	maxApplyBytes    = 4 << 20
	// maxBacklogBytes bounds the entries that wait for a quorum or for the machine.
	maxBacklogBytes = 256 << 20
)

// Tuning holds the limits that tests shrink.
type Tuning struct {
	// Linger is how long a replica stays loaded with nothing to do, and
	// PinnedLinger how long while it or its leader is pinned.
	Linger, PinnedLinger time.Duration
	// CheckpointBytes is how much is applied between checkpoints.
	CheckpointBytes int
	// RetainBytes is how much of the log before the checkpoint is kept on disk
	// for a member that lacks it. Eight times as much is kept in memory, and 64
	// times as much while a copy is being sent.
	RetainBytes int
	// PacedBytesPerSecond is how fast a leader applies records while a voter is catching up.
	PacedBytesPerSecond int
}

// DefaultTuning is what a node runs with.
var DefaultTuning = Tuning{
	Linger: 2 * time.Second, PinnedLinger: 30 * time.Second, CheckpointBytes: 16 << 20, RetainBytes: 4 << 20, PacedBytesPerSecond: 16 << 20,
}

// Config configures a Core.
type Config struct {
	Tuning
	Group string
	Self  peer.ID
	// MachineLost makes the replica vote and store entries, but not apply, and lead only to pass entries on.
	MachineLost bool
	Mandate     Mandate
	Seed        uint64
	Logger      *slog.Logger
	// Trip returns how long a node has lately taken to answer, or zero.
	Trip func(peer.ID) time.Duration
}

// Outgoing is a message to send.
type Outgoing struct {
	To peer.ID
	wire.Message
}

// Notices is what the caller should act on, beyond this replica.
type Notices struct {
	CopyFrom  peer.ID         // the leader no longer has the entries that this replica needs
	Doubt     bool            // this replica may no longer be a member, or has a rival
	Departed  []peer.ID       // members just removed, which may not know
	Overruled []*raftpb.Entry // a leader has put others in their place
}

// Core is one loaded replica.
type Core struct {
	cfg    Config
	raft   *raft.RawNode
	log    *memoryLog
	state  wal.State // as of the last Advance; it may not be on disk yet
	random *rand.Rand

	now, activeAt time.Time
	pinned        bool
	shareBytes    int
	floor         uint64 // every member has the log up to here

	leader       peer.ID
	leaderSeenAt time.Time
	leaderPinned bool
	campaign     campaign
	doubt        Doubt
	gap          gap
	standstill   standstill // of the leader, be that this replica or the one that has named the gap
	reign        *reign     // nil unless this replica leads

	writes     writes
	applies    applies
	proposals  []*Request // appended and not yet applied, by index
	copies     int        // being sent
	copiedAt   time.Time  // when the last one ended
	patch      *Request   // nil unless the machine is taking a diff
	pacedUntil time.Time

	heard   wal.History // that came with the last entries
	ledTerm uint64      // the last in which it has appended as leader
	rivals  map[peer.ID]bool

	probing bool // the message just stepped makes Raft look for the end of a follower's log
	outbox  []Outgoing
	notices Notices
	failure error
}

// Founding returns the log that every first voter of a group starts from.
func Founding(voters []peer.ID) wal.Contents {
	return wal.Contents{
		State: wal.State{Term: 1, Commit: 1, Checkpoint: 1, Members: wal.Members{Index: 1, Voters: voters}},
		Base:  wal.Position{Term: 1, Index: 1},
	}
}

// New loads a replica from a valid log that is wholly on disk.
func New(cfg Config, stored wal.Contents, now time.Time) (*Core, error) {
	c := &Core{
		cfg: cfg, state: stored.State, random: rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Self))),
		now: now, activeAt: now, floor: stored.Base.Index, rivals: map[peer.ID]bool{},
	}
	c.log = newMemoryLog(stored, &c.state)
	c.applies.index = stored.Checkpoint
	return c, c.startRaft()
}

func (c *Core) startRaft() (err error) {
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(c.cfg.Self), Storage: c.log, Applied: c.applies.index, Logger: raftLogger{c.cfg.Logger},
		// Only leaders tick, so Raft's own election timer, with its unseedable randomness, never runs.
		ElectionTick: math.MaxInt32, HeartbeatTick: 1,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyBytes,
		MaxInflightMsgs: 4096, MaxInflightBytes: maxInflightBytes,
	})
	return err
}

// Patience is how long the quickest of some nodes should be given before anything is repeated.
func Patience(trip func(peer.ID) time.Duration, self peer.ID, nodes []peer.ID) time.Duration {
	least := time.Duration(-1)
	for _, id := range nodes {
		if took := trip(id); id != self && (least < 0 || took < least) {
			least = took
		}
	}
	return max(least*3/2, 0)
}

func (c *Core) patience() time.Duration {
	return Patience(c.cfg.Trip, c.cfg.Self, c.state.Members.Voters)
}

// At sets the time for the calls that follow.
func (c *Core) At(now time.Time) { c.now = now }

// Pin says whether anyone on this node is using the replica.
func (c *Core) Pin(pinned bool) {
	if r := c.reign; r != nil && pinned != c.pinned {
		if r.announced, r.unpinned = false, !pinned; r.unpinned && r.tickWait > maxBusyTick {
			r.tickAt, r.tickWait = time.Time{}, maxBusyTick // or it could rest before its next tick
		}
	}
	c.pinned, c.activeAt = pinned, c.now
}

// Advance does all that the calls so far, and the time, have made due.
// After an error the replica must be stopped.
func (c *Core) Advance() error {
	c.drain()
	c.pursueLeadership()
	c.drain()
	if c.reign != nil {
		c.govern()
		c.drain()
	}
	c.pursuePatch()
	c.probing = false
	return c.failure
}

// drain takes Raft's output until there is none.
func (c *Core) drain() {
	for c.failure == nil && c.raft.HasReady() {
		ready := c.raft.Ready()
		c.noteHardState(ready.HardState)
		var local []*raftpb.Message
		for _, m := range ready.Messages {
			if raft.IsLocalMsgTarget(m.GetTo()) {
				local = append(local, m)
			}
			if m.GetType() == raftpb.MsgStorageAppend {
				c.queueEntries(m.GetEntries())
			}
		}
		c.noteRole()
		for _, m := range ready.Messages {
			if !raft.IsLocalMsgTarget(m.GetTo()) {
				c.sendRaft(m)
			}
		}
		for _, m := range local {
			if m.GetType() == raftpb.MsgStorageAppend {
				c.afterWrite(m.GetResponses())
			} else {
				c.queueApply(m)
			}
		}
	}
}

// Outbox returns the messages to send. The slice is good until the next call to the Core.
func (c *Core) Outbox() []Outgoing {
	out := c.outbox
	c.outbox = c.outbox[:0]
	return out
}

// Notices returns and clears the notices.
func (c *Core) Notices() Notices {
	notices := c.notices
	c.notices = Notices{}
	return notices
}

// Deadline returns when Advance is next due, or zero if it is not.
func (c *Core) Deadline() time.Time {
	var deadline time.Time
	if at := c.restAt(); at.After(c.now) {
		deadline = at
	}
	if at := c.writes.noteAt; at.After(c.now) && (deadline.IsZero() || at.Before(deadline)) {
		deadline = at
	}
	next := c.campaign.retryAt
	if c.reign != nil {
		next = c.reign.tickAt
	}
	if len(c.applies.queued) > 0 && c.paced() && (next.IsZero() || c.pacedUntil.Before(next)) {
		next = c.pacedUntil
	}
	if !next.IsZero() && (deadline.IsZero() || next.Before(deadline)) {
		return next
	}
	return deadline
}

// Leader returns the leader as far as this replica knows, or 0.
func (c *Core) Leader() peer.ID { return c.leader }

// Members returns the membership. Its lists must not be changed.
func (c *Core) Members() wal.Members { return c.state.Members }

// Contents returns the log as it is in memory.
func (c *Core) Contents() wal.Contents { return c.log.after(c.log.base()) }

// Status describes the replica to other nodes.
func (c *Core) Status() wire.Status {
	log := c.Contents()
	return wire.Status{
		Presence: wire.Held, Members: c.state.Members, Term: c.state.Term, Commit: c.state.Commit, Last: c.log.last(), Base: c.log.base(),
		Leading: c.reign != nil, Led: c.reign == nil && c.heardLeaderWithin(time.Second), NeedsCopy: c.cfg.MachineLost,
		History: log.History, LastWrite: log.LastWrite(),
	}
}

// Stop fails every open request. The Core must not be used again.
func (c *Core) Stop(cause error) {
	c.abdicate(fmt.Errorf("%w: %w", ErrNotLeader, cause))
	c.abandonProposals(0, fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause))
	c.endCampaign(cause)
}
