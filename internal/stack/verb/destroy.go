package verb

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
)

// Deleting one replica deletes them all in the end, whatever the others have done meanwhile.
// So the owner first commits a last seal.

// deleteTimeout bounds the wait for a quorum to delete its replicas.
const deleteTimeout = time.Minute

// Heir takes a stack's usage before any replica is deleted. If it fails, none is. It may be called again.
type Heir func(stack.Usage) error

// Destroy ends a stack and removes it from every replica. After a failure the stack
// either is as it was, or never runs again. It can be repeated. The heir may be nil.
func Destroy(ctx context.Context, m *stack.Manager, id app.ID, heir Heir) error {
	if heir != nil {
		m.SettleUsage(ctx, id)
	}
	before, _ := m.Peek(id) // Visit meets its error
	v, err := m.Visit(ctx, id, stack.ToDestroy)
	entered := err == nil
	if entered {
		before.State = v.State()
		err = v.SealForGood(ctx)
		v.Leave()
	}
	_, elsewhere := errors.AsType[*stack.Elsewhere](err)
	switch {
	case err == nil, errors.Is(err, stack.ErrDestroyed):
	case elsewhere, errors.Is(err, stack.ErrUnknown), errors.Is(err, stack.ErrSuspended), ctx.Err() != nil:
		return err
	case errors.Is(err, ledger.ErrFenced):
		return &stack.Elsewhere{}
	case !entered && stack.HeedsSuspension(ctx): // only a claim shows that this replica has missed no suspension
		return stack.Unavailable(err)
	default:
		return destroyUnsealed(ctx, m, id, before.Revision, heir, err)
	}
	if heir != nil { // a site has served until its seal
		m.SettleUsage(ctx, id)
	}
	return deleteSealed(ctx, m, id, heir)
}

// destroyUnsealed is how full disks are emptied. It comes to nothing if the stack commits anything more.
func destroyUnsealed(ctx context.Context, m *stack.Manager, id app.ID, revision uint64, heir Heir, sealing error) error {
	bound, err := m.Groups.Furthest(ctx, directory.GroupID(id))
	if err != nil || !m.StandsStill(ctx, id, revision) {
		return stack.Unavailable(sealing)
	}
	const outcome = "the app may or may not be destroyed, and if it answers again it is not; else repeat `tidewell destroy`"
	return deleteReplicas(ctx, m, id, heir, outcome, func(ctx context.Context, g group.ID) error { return m.Groups.DestroyUpTo(ctx, g, bound) })
}

// DestroyIfNeverDeployed destroys a stack whose first deploy failed, unless another
// has succeeded or is running. It reports whether it did.
func DestroyIfNeverDeployed(ctx context.Context, m *stack.Manager, id app.ID, heir Heir) (bool, error) {
	v, err := m.Visit(ctx, id, stack.ToDeploy)
	if err != nil {
		return false, err
	}
	defer v.Leave()
	done, err := v.BeginChange()
	if err != nil {
		return false, nil
	}
	defer done()
	if _, deployed := v.State().Release(); deployed {
		return false, nil
	}
	if err = v.SealForGood(ctx); err == nil {
		err = deleteSealed(ctx, m, id, heir)
	}
	return err == nil, err
}

func deleteSealed(ctx context.Context, m *stack.Manager, id app.ID, heir Heir) error {
	const outcome = "the app is destroyed, and its other replicas follow when they answer; `tidewell destroy --lost` then frees its name"
	return deleteReplicas(ctx, m, id, heir, outcome, m.Groups.Destroy)
}

func deleteReplicas(ctx context.Context, m *stack.Manager, id app.ID, heir Heir, ifFailed string, destroy func(context.Context, group.ID) error) error {
	if heir != nil {
		last, err := m.LastUsage(id)
		if err == nil {
			err = heir(last)
		}
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deleteTimeout)
	defer cancel()
	m.Kill(id)
	if err := destroy(ctx, directory.GroupID(id)); err != nil {
		return stack.Unavailable(fmt.Errorf("%s: %w", ifFailed, err))
	}
	return m.Forget(id)
}
