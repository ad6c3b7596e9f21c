package stack

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack/ledger"
)

// Deleting one replica deletes them all in the end, whatever the others have done meanwhile. So
// the owner first commits a last seal, which a later epoch would fence, and after which none begins.

const (
	causeDestroy = "destroy"
	// deleteTimeout bounds the wait for a quorum to delete its replicas.
	deleteTimeout = time.Minute
)

var errDestroyed = errors.New("the app's destruction is recorded, but its files are not all deleted: `tidewell destroy` finishes that")

// Destroy ends a stack and removes it from every replica. After a failure the stack
// either is as it was, or never runs again. It can be repeated.
func (m *Manager) Destroy(ctx context.Context, id app.ID) error {
	before, _ := m.Peek(id) // own meets its error
	s, err := m.own(ctx, Ask{ID: id, Cause: causeDestroy})
	if err == nil {
		before = s.tenure.Machine().State()
		err = s.sealForGood(ctx)
		s.leave(false)
	}
	_, elsewhere := errors.AsType[*Elsewhere](err)
	switch {
	case err == nil, errors.Is(err, errDestroyed):
	case elsewhere, errors.Is(err, ErrUnknown), ctx.Err() != nil:
		return err
	case errors.Is(err, ledger.ErrFenced):
		return &Elsewhere{}
	case !m.standsStill(ctx, id, before.Revision):
		return unavailable(err)
	}
	return m.deleteReplicas(ctx, id)
}

// DestroyIfNeverDeployed destroys a stack whose first deploy failed, unless another
// has succeeded or is running. It reports whether it did.
func (m *Manager) DestroyIfNeverDeployed(ctx context.Context, id app.ID) (bool, error) {
	s, err := m.own(ctx, Ask{ID: id, Cause: causeDeploy})
	if err != nil {
		return false, err
	}
	defer s.leave(false)
	if !s.deploying.TryLock() {
		return false, nil
	}
	defer s.deploying.Unlock()
	if _, deployed := s.tenure.Machine().State().Release(); deployed {
		return false, nil
	}
	if err = s.sealForGood(ctx); err == nil {
		err = m.deleteReplicas(ctx, id)
	}
	return err == nil, err
}

func (s *session) sealForGood(ctx context.Context) error {
	failpoint.Hit("destroy.owned")
	confirming, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	if err := s.tenure.Confirm(confirming); err != nil { // so that an owner which is cut off leaves no record to commit later
		return fmt.Errorf("nothing was deleted: %w", err)
	}
	if err := s.tenure.Commit(ledger.Record{Kind: ledger.KindSeal, Seal: ledger.Seal{Destroyed: true}}); err != nil {
		return fmt.Errorf("the destruction may or may not have been recorded, and if the app answers again it was not: %w", err)
	}
	s.end(errAsleep)
	return nil
}

// standsStill reports whether a quorum answers, and has not gone on from a revision. Such a stack is
// destroyed without a last seal, since full disks commit nothing and must still be emptied.
func (m *Manager) standsStill(ctx context.Context, id app.ID, revision uint64) bool {
	others := m.otherReplicas(id)
	var still, movedOn atomic.Int64
	firstToAgree(ctx, others, claimTimeout, func(ctx context.Context, node peer.ID) bool {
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

func (m *Manager) deleteReplicas(ctx context.Context, id app.ID) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deleteTimeout)
	defer cancel()
	m.stop(id)
	if err := m.Groups.Destroy(ctx, directory.GroupID(id)); err != nil {
		return unavailable(fmt.Errorf("the app is destroyed, and its other replicas follow when they answer; `tidewell destroy --lost` then frees its name: %w", err))
	}
	return m.Forget(id)
}
