// Package group runs many Raft groups on one node. A group with no work is
// dormant: files on disk, with no goroutine, timer, descriptor or message.
//
// Elections happen only on demand ([Handle.Lead]); nothing campaigns on a
// timeout. The protocol is in package core, which does no I/O and reads no
// clock, and the log's format is in package wal. This package gives them a
// disk, a network, timers and goroutines.
package group

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"

	"tidewell/internal/peer"
)

// ID names a group and its folder: up to 128 letters, digits, '-' and '_'.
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

// SnapshotData streams a snapshot once.
type SnapshotData interface {
	io.WriterTo
	io.Closer
}

// Transport carries a host's traffic. Its owner passes what arrives to
// [Host.Receive] and [Host.ServeCopy].
type Transport interface {
	// Send queues a payload, which it may keep, and never blocks. Payloads may
	// be lost. Urgent ones are small and should not wait behind the others,
	// which should stay in order. A payload is at most MaxMessageBytes long,
	// and a leader has up to 16 MiB in flight for each follower.
	Send(to peer.ID, urgent bool, payload []byte)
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
	// OnRemoved, if set, is called when this node's replica is gone, because
	// the group was destroyed or the replica replaced. A crash may repeat it.
	OnRemoved func(id ID)
	// Throttle, if set, is called before each piece of a copy is sent or stored.
	Throttle func(ctx context.Context, id ID, bytes int) error
	Logger   *slog.Logger
}

// Members is a group's membership as this replica last knew it. Each list is sorted.
type Members struct {
	Voters   []peer.ID
	Leaving  []peer.ID // still vote, until a change in progress ends
	Learners []peer.ID // being filled by Replace; they do not vote
	Index    uint64    // of the log entry that set it; higher is newer
}

// Errors.
var (
	// ErrUnknown means that this node holds no replica of the group.
	ErrUnknown = errors.New("group is not held on this node")
	// ErrDamaged means that the replica is waiting for a copy from the others.
	ErrDamaged = errors.New("replica is damaged")
	// ErrNotLeader means that nothing was done, and nothing will be.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrOutcomeUnknown means that the record may or may not commit.
	ErrOutcomeUnknown = errors.New("outcome of the proposal is unknown")
	// ErrClosed means that the host has been closed.
	ErrClosed = errors.New("groups are shut down")
)

// Behind is the error of a Lead that cannot win soon. Node is ahead: ask there.
type Behind struct{ Node peer.ID }

func (b *Behind) Error() string { return fmt.Sprintf("replica is behind the one on node %v", b.Node) }
