package api

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack"
	"tidewell/internal/wait"
)

const (
	clockCall = "api.clock"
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
			if _, err := a.Stacks.Peek(id); errors.Is(err, stack.ErrUnknown) {
				return
			} else if time.Now().Before(due) {
				continue
			}
			err := a.expire(ctx, id, due)
			if _, moved := errors.AsType[*stack.Elsewhere](err); err != nil && !moved {
				a.Logger.Warn("an expired fork was not destroyed", "stack", id, "error", err)
			}
			pause = min(2*pause, longestExpiryPause)
		}
	}()
}

// expire goes by the clocks of a quorum, so that a wrong one deletes nothing.
func (a *API) expire(ctx context.Context, id app.ID, due time.Time) error {
	replicas, agreeing := a.Stacks.Replicas(id), 0
	for _, node := range replicas {
		asking, cancel := context.WithTimeout(ctx, summariesTimeout)
		if nowUnix, err := peer.Call[int64](asking, a.peers, node, clockCall, struct{}{}); err == nil && nowUnix >= due.Unix() {
			agreeing++
		}
		cancel()
	}
	if agreeing <= len(replicas)/2 {
		return errors.New("too few of its replicas say that its time is up")
	}
	ctx, cancel := context.WithTimeout(ctx, wakeTimeout)
	defer cancel()
	return a.destroyApp(ctx, id)
}

func serveClock(context.Context, peer.ID, struct{}) (nowUnix int64, _ error) {
	return time.Now().Unix(), nil
}
