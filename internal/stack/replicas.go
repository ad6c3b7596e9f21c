package stack

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// replicaSet is the stacks' logs and volumes on this node. It knows nothing of sessions.
type replicaSet struct {
	self      peer.ID
	peers     *peer.Transport
	groups    *group.Host
	ledgers   *ledger.Set
	logger    *slog.Logger
	withdrawn withdrawals
}

// newReplicaSet serves its peer calls.
func newReplicaSet(opts Options) *replicaSet {
	r := &replicaSet{self: opts.Peers.Self(), peers: opts.Peers, groups: opts.Groups, ledgers: opts.Ledgers, logger: opts.Logger}
	peer.Handle(r.peers, withdrawCall, r.serveWithdraw)
	peer.Handle(r.peers, revisionCall, r.serveRevision)
	peer.Handle(r.peers, knownRevisionCall, r.serveKnownRevision)
	peer.Handle(r.peers, volumeBlockCall, r.serveVolumeBlock)
	return r
}

// Create makes a stack's log on its replicas. It can be repeated.
func (r *replicaSet) Create(ctx context.Context, id app.ID, replicas []peer.ID) error {
	return r.groups.Create(ctx, directory.GroupID(id), replicas)
}

// Peek returns what this replica last knew, without loading the stack's log. Of a claim
// that was withdrawn it shows only the revision.
func (r *replicaSet) Peek(id app.ID) (ledger.State, error) {
	gid := directory.GroupID(id)
	if !r.groups.Holds(gid) {
		return ledger.State{}, ErrUnknown
	}
	state, err := r.ledgers.Peek(r.groups.MachineDir(gid))
	if errors.Is(err, group.ErrDamaged) {
		r.groups.Damaged(gid)
	}
	return r.withdrawn.undo(id, state), unavailable(err)
}

// Held lists the stacks that have a replica here.
func (r *replicaSet) Held() []app.ID {
	var ids []app.ID
	for _, gid := range r.groups.List() {
		if id, ok := directory.StackOf(gid); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// Replicas returns the nodes that vote in the stack's log, as this replica last knew.
func (r *replicaSet) Replicas(id app.ID) []peer.ID {
	members, _ := r.groups.Members(directory.GroupID(id))
	return members.Voters
}

func (r *replicaSet) otherReplicas(id app.ID) []peer.ID {
	return slices.DeleteFunc(r.Replicas(id), func(node peer.ID) bool { return node == r.self })
}

// behind gives the replicas a moment to answer, since the log may have elected its leader just now.
func (r *replicaSet) behind(ctx context.Context, id app.ID) []peer.ID {
	ctx, cancel := context.WithTimeout(ctx, sealNewsTimeout)
	defer cancel()
	for {
		if lagging := r.groups.Lagging(directory.GroupID(id)); len(lagging) == 0 || !wait.For(ctx, 2*time.Millisecond) {
			return lagging
		}
	}
}

// followLeader reports whether this replica has come as far as a leader that its quorum confirms.
func (r *replicaSet) followLeader(ctx context.Context, id app.ID, leader peer.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	revision, err := peer.Call[uint64](ctx, r.peers, leader, revisionCall, id)
	return err == nil && r.awaitRevision(ctx, id, revision)
}

func (r *replicaSet) awaitRevision(ctx context.Context, id app.ID, revision uint64) bool {
	for ok := true; ok; ok = wait.For(ctx, 2*time.Millisecond) {
		if state, err := r.Peek(id); err != nil || state.Revision >= revision {
			return err == nil
		}
	}
	return false
}

func (r *replicaSet) serveRevision(ctx context.Context, _ peer.ID, id app.ID) (uint64, error) {
	log, err := r.groups.Open(directory.GroupID(id))
	if err != nil {
		return 0, err
	}
	defer log.Close()
	if err := log.Confirm(ctx); err != nil {
		return 0, err
	}
	state, err := r.Peek(id)
	return state.Revision, err
}

func (r *replicaSet) serveKnownRevision(_ context.Context, _ peer.ID, id app.ID) (uint64, error) {
	state, err := r.Peek(id)
	return state.Revision, err
}
