package group

import (
	"context"
	"errors"
	"net"

	"tidewell/internal/peer"
)

var errPending = errors.New("group: not built yet")

// Host holds this node's replicas.
type Host struct{}

// NewHost lists the groups on disk and loads none.
func NewHost(Options) (*Host, error) { return nil, errPending }

// Receive takes a payload from the transport. It never waits for the disk.
func (h *Host) Receive(from peer.ID, payload []byte) {}

// ServeCopy serves one stream opened by another node's Transport.Dial, and closes it.
func (h *Host) ServeCopy(conn net.Conn) {}

// Create makes a group on its voters, and returns once a quorum has it. The caller need not be
// one. Call it only for a new ID, or again with the same voters.
func (h *Host) Create(ctx context.Context, id ID, voters []peer.ID) error { return errPending }

// Open loads and pins a replica. It fails with ErrUnknown or ErrDamaged.
func (h *Host) Open(id ID) (*Handle, error) { return nil, errPending }

// Holds reports, from memory, whether this node has a replica.
func (h *Host) Holds(id ID) bool { return false }

// List returns the groups held here, sorted.
func (h *Host) List() []ID { return nil }

// Members reads a group's membership without loading it.
func (h *Host) Members(id ID) (Members, error) { return Members{}, errPending }

// MachineDir returns the folder of a group's machine.
func (h *Host) MachineDir(id ID) string { return "" }

// Destroy removes a group held here from all its members, and returns once a quorum has done so.
func (h *Host) Destroy(ctx context.Context, id ID) error { return errPending }

// Damaged has this replica rebuilt from the others. It does not block.
func (h *Host) Damaged(id ID) {}

// Close stops all replicas.
func (h *Host) Close() error { return nil }

// Handle pins a replica in memory. It is safe for concurrent use.
type Handle struct{}

// Machine returns the replica's machine. A replica that is rebuilt, or reloaded after disk
// trouble, gets a new one, but never during one leadership: ask again after each Lead.
func (g *Handle) Machine() Machine { return nil }

// Lead makes this replica the leader, with all earlier commits applied. It is free when that is
// already so. It deposes any other leader. Without a quorum it tries until ctx ends.
func (g *Handle) Lead(ctx context.Context) error { return errPending }

// LeadWith is Lead and Propose in one: the record rides with the new leader's first entry, which
// saves a round trip and a sync.
func (g *Handle) LeadWith(ctx context.Context, record []byte) (index uint64, verdict any, err error) {
	return 0, nil, errPending
}

// Leader returns the leader as far as this replica knows, or 0.
func (g *Handle) Leader() peer.ID { return 0 }

// FindLeader asks the members who leads now, and disturbs nobody. It returns 0 if none does.
func (g *Handle) FindLeader(ctx context.Context) (peer.ID, error) { return 0, errPending }

// Deposed returns a channel that is closed once this replica's present leadership has ended, or
// already if it does not lead.
func (g *Handle) Deposed() <-chan struct{} { return nil }

// Propose appends a record, in the order of the calls. It never blocks and never forwards.
func (g *Handle) Propose(record []byte) *Proposal { return nil }

// Confirm returns nil once a quorum has confirmed this leader, in a round that began after the
// call, and all records of earlier leaders are applied. The machine then reflects every proposal
// that has succeeded anywhere. It waits for no disk, nor for this leader's own open proposals.
func (g *Handle) Confirm(ctx context.Context) error { return errPending }

// Members returns the membership.
func (g *Handle) Members() Members { return Members{} }

// Replace swaps a member for a new voter, which is first filled as a learner. Zero for old only
// adds, and zero for fresh only removes. Call it on the leader; it can be repeated after a failure.
func (g *Handle) Replace(ctx context.Context, old, fresh peer.ID) error { return errPending }

// Close unpins the replica.
func (g *Handle) Close() {}

// Proposal is a record on its way.
type Proposal struct{}

// Done is closed once Wait would not block.
func (p *Proposal) Done() <-chan struct{} { return nil }

// Wait returns once the record is on a quorum's disks and applied here. It fails with
// ErrNotLeader if the record will never commit, or else with ErrOutcomeUnknown.
func (p *Proposal) Wait(ctx context.Context) (index uint64, verdict any, err error) {
	return 0, nil, errPending
}
