package api

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/account"
	"tidewell/internal/stack"
	"tidewell/internal/wait"
)

const (
	// A fork that has expired and is still there is tried again after a pause, which doubles.
	firstExpiryPause, longestExpiryPause = time.Second, 10 * time.Minute
)

// WatchExpiry destroys a fork of which this node has a replica once its time is up. It may be repeated.
func (a *API) WatchExpiry(id app.ID) {
	state, err := a.Stacks.Peek(id)
	if err != nil || state.Origin.ExpiresUnix == 0 {
		return
	} else if _, watched := a.expiring.LoadOrStore(id, true); watched {
		return
	}
	go func() {
		defer a.expiring.Delete(id)
		ctx, due := a.Cluster.Context(), time.Unix(state.Origin.ExpiresUnix, 0)
		for pause := firstExpiryPause; wait.For(ctx, min(max(time.Until(due), pause), longestExpiryPause)); {
			hint, err := a.Stacks.Peek(id)
			if errors.Is(err, stack.ErrUnknown) {
				if err = a.finishExpiry(ctx, id); err == nil {
					return
				}
			} else if time.Now().Before(due) || hint.Suspended != 0 {
				continue
			} else {
				err = a.expire(ctx, id, due)
			}
			if _, moved := errors.AsType[*stack.Elsewhere](err); err != nil && !moved && !errors.Is(err, stack.ErrSuspended) {
				a.Logger.Warn("an expired fork was not destroyed", "stack", id, "error", err)
			}
			pause = min(2*pause, longestExpiryPause)
		}
	}()
}

// expire goes by the clocks of a quorum, so that a wrong one deletes nothing.
func (a *API) expire(ctx context.Context, id app.ID, due time.Time) error {
	if lead, known := a.Stacks.ClockLead(id); !known || time.Since(due) < lead {
		return errors.New("too few of its replicas say that its time is up")
	}
	ctx, cancel := context.WithTimeout(ctx, wakeTimeout)
	defer cancel()
	if id.Account() != "" { // the account's order may not have reached the fork
		if owner, err := a.accounts().Get(ctx, id.Account()); err != nil && !errors.Is(err, account.ErrUnknown) {
			return err
		} else if owner.Suspended {
			return stack.ErrSuspended
		}
	}
	return a.destroyApp(stack.UnlessSuspended(ctx), id, false)
}

// finishExpiry frees the names of a fork whose data is deleted, in case its home did not get that far.
func (a *API) finishExpiry(ctx context.Context, id app.ID) error {
	if !a.Cluster.Groups.IsDestroyed(directory.GroupID(id)) {
		return nil // the replica has moved
	}
	ctx, cancel := context.WithTimeout(ctx, wakeTimeout)
	defer cancel()
	return a.giveUpNames(ctx, id)
}
