// Package group runs many Raft groups on one node. A group with no work is
// dormant: files on disk, with no goroutine, timer, descriptor or message.
//
// Elections happen only on demand ([Handle.Lead]); nothing campaigns on a
// timeout. The protocol is in package core, which does no I/O and reads no
// clock, and the log's format is in package wal. This package gives them a
// disk, a network, timers and goroutines.
//
// Lock order: replica.applyMu, slot.mu, then any of Host.mu, surveys.mu and
// checks.mu. No I/O is done under any but the first.
package group

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/store/statefile"
)

// ID names a group and its folder: up to 128 letters, digits, '.', '-' and '_'.
// The ID of a destroyed group cannot be used again.
type ID string

// Machine is the replicated state of one group.
//
// Apply and Snapshot are never called at the same time. Checkpoint, and the
// WriteTo of a snapshot, run while Apply goes on, and should not hold it up.
type Machine interface {
	// Applied returns the index of the last record applied or restored, or 0.
	// Just after opening it must be at least what it was when the last
	// successful Checkpoint began. Later records are applied again.
	Applied() uint64
	// Apply applies a committed record, which it may keep but not change.
	// Indexes rise, with gaps. The verdict goes to the proposer. An error is
	// local disk trouble: the machine is closed, then opened again on demand.
	Apply(index uint64, record []byte) (verdict any, err error)
	// Checkpoint makes durable all that was applied before it was called.
	Checkpoint() error
	// Snapshot returns the state as of index, which equals Applied().
	Snapshot() (index uint64, data SnapshotData, err error)
	// Restore loads a snapshot. It is only called on a machine just opened on
	// an empty staging folder, perhaps while the group's old machine is still
	// open. Checkpoint and Close follow, and then the folder is renamed, so
	// Restore need not be atomic.
	Restore(index uint64, data io.Reader) error
	// Close releases the machine. It need not checkpoint.
	Close() error
}

// Urger is a Machine in which a small record can be reason for a checkpoint.
type Urger interface {
	// UrgesCheckpoint reports whether one has been applied since the last call. It must not block.
	UrgesCheckpoint() bool
}

// SnapshotData streams a snapshot once.
type SnapshotData interface {
	io.WriterTo
	io.Closer
}

// Transport carries a host's traffic. Its owner passes what arrives to
// [Host.Receive] and [Host.ServeCopy].
type Transport interface {
	// Send queues a payload, which it may keep, and never blocks. Payloads may
	// be lost. Those of one flow carry a group's entries, and should stay in order.
	// Those with no flow are small, and should not wait behind the others.
	// A payload is at most MaxMessageBytes long,
	// and a leader has up to 4 MiB in flight for each follower.
	Send(to peer.ID, flow ID, payload []byte)
	// Dial opens a bulk stream that ends at the other node's Host.ServeCopy.
	Dial(ctx context.Context, to peer.ID) (net.Conn, error)
}

// Size limits.
const (
	MaxRecordBytes  = 8 << 20
	MaxMessageBytes = MaxRecordBytes + 64<<10
)

// Options configures a Host.
type Options struct {
	Dir       string // holds one folder for each group
	Self      peer.ID
	Transport Transport
	// Open opens a group's machine in dir, which exists and may be empty. An
	// error that wraps ErrDamaged, from here or from any method of the
	// machine, has the replica rebuilt from the others.
	Open func(id ID, dir string) (Machine, error)
	// OnAdded, if set, is called when a replica has arrived as a copy of another.
	OnAdded func(id ID)
	// OnMembers, if set, is called when a replica's members may have changed. It must not block.
	OnMembers func(id ID)
	// OnRested, if set, is called when a replica that was in use falls idle. It must not block.
	OnRested func(id ID)
	// OnRemoved, if set, is called when this node's replica is gone, because
	// the group was destroyed or the replica replaced. A crash may repeat it.
	OnRemoved func(id ID)
	// Throttle, if set, is called before each piece of a copy is sent or stored, unless a quorum waits for it.
	Throttle func(ctx context.Context, id ID, bytes int) error
	// FreeBytes, if set, returns the room on the disk, so that copies and diffs do not take the last of it.
	FreeBytes func() (int64, error)
	// Outvoted, if set, reports whether a quorum of the voters, without this node, has clearly more than so much room.
	// It must not block, and needs FreeBytes.
	Outvoted func(voters []peer.ID, freeBytes int64) bool
	// SpareBytes, if set, returns how much more a learner's copy may take, once so much has arrived.
	SpareBytes func(id ID, arrivedBytes int64) (int64, error)
	// Reserve, if set, has room for the marker that a replica leaves when it is removed from a full disk.
	Reserve *statefile.Reserve
	// Marks must not go back in time with Dir. Without them, every start is as one after a reboot.
	Marks *marks.Table
	// Gone, if set, reports whether a node has been given up for good. It must not block.
	Gone func(peer.ID) bool
	// Registry, if set, hears of each new voter first, and is asked by a replica that may be old.
	Registry Registry
	Logger   *slog.Logger

	// The rest is for tests and simulations. Zero values mean the real thing.
	FS        disk.FS
	Scheduler Scheduler
	Tuning    core.Tuning
	Seed      uint64
}

// Scheduler is a host's clock, and starts all its goroutines.
type Scheduler interface {
	Now() time.Time
	Go(run func())
	// After calls run on a goroutine of its own, unless cancel is called first.
	// Work that is due at once cannot be cancelled.
	After(d time.Duration, run func()) (cancel func())
	// Ticket is taken before a wait, and resume is called after it, so that a simulation
	// can put in order the goroutines that one event wakes.
	Ticket() (resume func())
}

type realScheduler struct{}

func (realScheduler) Now() time.Time { return time.Now() }
func (realScheduler) Ticket() func() { return func() {} }
func (realScheduler) Go(run func())  { go run() }

func (realScheduler) After(d time.Duration, run func()) func() {
	if d <= 0 { // under synctest, timers that are due as they are made can crash the race detector (go.dev/issue/78156)
		go run()
		return func() {}
	}
	timer := time.AfterFunc(d, run)
	return func() { timer.Stop() }
}

// Members is a group's membership as this replica last knew it. Each list is sorted.
type Members struct {
	Voters   []peer.ID
	Leaving  []peer.ID // still vote, until a change in progress ends
	Outgoing []peer.ID // all the earlier voters, until then
	Learners []peer.ID // being filled by Replace, or demoted; they do not vote
	Index    uint64    // of the log entry that set it; higher is newer
}

// Errors.
var (
	// ErrUnknown means that this node holds no replica of the group.
	ErrUnknown = errors.New("group is not held on this node")
	// ErrDamaged means that the replica is waiting for a copy from the others.
	ErrDamaged = core.ErrDamaged
	// ErrNotLeader means that nothing was done, and nothing will be.
	ErrNotLeader = core.ErrNotLeader
	// ErrOutcomeUnknown means that the record may or may not commit.
	ErrOutcomeUnknown = core.ErrOutcomeUnknown
	// ErrBusy means that a record was refused because 256 MiB of others are waiting.
	ErrBusy = core.ErrBusy
	// ErrClosed means that the host has been closed.
	ErrClosed = errors.New("groups are shut down")
)

// Behind is the error of a Lead that cannot win soon. Node is ahead: ask there.
type Behind = core.Behind
