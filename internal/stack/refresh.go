package stack

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

const (
	revisionCall      = "stack.revision"
	knownRevisionCall = "stack.known-revision"

	// refreshTimeout bounds the wait for a quorum when a stack is only being looked at.
	refreshTimeout = 1500 * time.Millisecond
	// leaderTimeout is how long another leader has to bring this replica up to date.
	leaderTimeout = 500 * time.Millisecond
)

// current returns the confirmed state, or failing a quorum what this replica knows. It
// fails if other replicas are known to know better.
func (m *Manager) current(ctx context.Context, id app.ID) (ledger.State, error) {
	state, _, err := m.bestKnown(ctx, id)
	return state, err
}

// bestKnown is current, and also says whether a quorum has confirmed the state.
func (m *Manager) bestKnown(ctx context.Context, id app.ID) (_ ledger.State, confirmed bool, _ error) {
	refreshing, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	state, err := m.catchUp(refreshing, id)
	if _, behind := errors.AsType[*group.Behind](err); err == nil || behind || errors.Is(err, group.ErrDamaged) || errors.Is(err, ErrUnknown) {
		return state, err == nil, err
	}
	if state, err = m.applied(id); err != nil {
		return state, false, err
	}
	// The fault may be this replica's alone, such as a full disk.
	if better := peer.FirstToAgree(ctx, m.otherReplicas(id), leaderTimeout, func(ctx context.Context, node peer.ID) bool {
		revision, _ := peer.Call[uint64](ctx, m.Peers, node, knownRevisionCall, id)
		return revision > state.Revision
	}); better != 0 {
		return ledger.State{}, false, Unavailable(&group.Behind{Node: better})
	}
	return state, false, nil
}

func (m *Manager) serveKnownRevision(_ context.Context, _ peer.ID, id app.ID) (uint64, error) {
	state, err := m.Peek(id)
	return state.Revision, err
}

// Confirmed returns a state that reflects every record, writes aside, committed before the call.
func (m *Manager) Confirmed(ctx context.Context, id app.ID) (ledger.State, error) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	return m.catchUp(ctx, id)
}

// catchUp leads the stack's log only if it must, since a leader may be at work: the
// stack's owner, or a node that repairs the group.
func (m *Manager) catchUp(ctx context.Context, id app.ID) (ledger.State, error) {
	if s := m.session(id); s != nil && s.AwaitClaim(ctx) == nil && s.Tenure().Confirm(ctx) == nil {
		return m.applied(id)
	}
	log, err := m.Groups.Open(directory.GroupID(id))
	if err != nil {
		return ledger.State{}, Unavailable(err)
	}
	defer log.Close()
	if leader := log.Leader(); leader != 0 && leader != m.self && m.followLeader(ctx, id, leader) {
		return m.applied(id)
	}
	for {
		if err = log.Lead(ctx); err == nil {
			err = log.Confirm(ctx)
		}
		if err == nil {
			return m.applied(id)
		}
		if !errors.Is(err, group.ErrNotLeader) || !wait.For(ctx, probeAfter) {
			return ledger.State{}, Unavailable(err)
		}
	}
}

// applied is Peek for a replica that has just been compared with the others.
func (m *Manager) applied(id app.ID) (ledger.State, error) {
	hint, err := m.Peek(id)
	return hint.State, err
}

// followLeader reports whether this replica has come as far as a leader that its quorum confirms.
func (m *Manager) followLeader(ctx context.Context, id app.ID, leader peer.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	revision, err := peer.Call[uint64](ctx, m.Peers, leader, revisionCall, id)
	return err == nil && m.awaitRevision(ctx, id, revision)
}

func (m *Manager) awaitRevision(ctx context.Context, id app.ID, revision uint64) bool {
	for ok := true; ok; ok = wait.For(ctx, 2*time.Millisecond) {
		if state, err := m.Peek(id); err != nil || state.Revision >= revision {
			return err == nil
		}
	}
	return false
}

func (m *Manager) serveRevision(ctx context.Context, _ peer.ID, id app.ID) (uint64, error) {
	log, err := m.Groups.Open(directory.GroupID(id))
	if err != nil {
		return 0, err
	}
	defer log.Close()
	if err := log.Confirm(ctx); err != nil {
		return 0, err
	}
	state, err := m.Peek(id)
	return state.Revision, err
}

// StandsStill reports whether a quorum answers, and has not gone on from a revision. Such a stack is
// destroyed without a last seal, since full disks commit nothing and must still be emptied.
func (m *Manager) StandsStill(ctx context.Context, id app.ID, revision uint64) bool {
	others := m.otherReplicas(id)
	var still, movedOn atomic.Int64
	peer.FirstToAgree(ctx, others, claimTimeout, func(ctx context.Context, node peer.ID) bool {
		known, err := peer.Call[uint64](ctx, m.Peers, node, knownRevisionCall, id)
		if known > revision {
			movedOn.Add(1)
		} else if ctx.Err() == nil && !errors.Is(err, peer.ErrUnreachable) {
			still.Add(1)
		}
		return false
	})
	return ctx.Err() == nil && movedOn.Load() == 0 && 2*(1+int(still.Load())) > 1+len(others)
}
