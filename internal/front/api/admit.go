package api

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
)

const (
	// creationsPerCore bounds the apps that one machine makes at once. Each costs a few handshakes
	// and syncs on other machines, so a fleet that takes all it is sent times out on itself.
	creationsPerCore = 2
	// Further deploys queue, within these bounds. The rest are refused, and their clients come back.
	maxQueuedCreations = 256
	maxCreationWait    = 10 * time.Second
)

var errBusy = errors.New("too many apps are being made through this node")

// creations admits deploys in the order of their coming.
type creations struct {
	machine  *semaphore.Weighted
	capacity int64
	queued   atomic.Int64
}

func newCreations(cores int) *creations {
	capacity := int64(creationsPerCore * cores)
	return &creations{machine: semaphore.NewWeighted(capacity), capacity: capacity}
}

// admit waits for a turn. Nodes that share a machine each get their share of its turns, and at least one.
func (c *creations) admit(ctx context.Context, sharers int) (done func(), _ error) {
	defer c.queued.Add(-1)
	if c.queued.Add(1) > maxQueuedCreations {
		return nil, errBusy
	}
	ctx, cancel := context.WithTimeout(ctx, maxCreationWait)
	defer cancel()
	weight := min(int64(max(sharers, 1)), c.capacity)
	if c.machine.Acquire(ctx, weight) != nil {
		return nil, errBusy
	}
	return func() { c.machine.Release(weight) }, nil
}

func (a *API) createForDeploy(call *stackCall) error {
	change, err := readChange(*call)
	if err != nil || change.Code == nil {
		return err
	}
	call.account = callerOf(call.Request).account()
	call.unproven = !a.hasUploaded(callerOf(call.Request), change.Code.Bundle)
	return a.createInTurn(call, a.forOwner(call.account, func(ctx context.Context) ([]peer.ID, error) {
		if change.Home != "" {
			return a.Cluster.Placement.PickAt(ctx, change.Home)
		}
		return a.Cluster.Placement.Pick(ctx)
	}))
}

// createInTurn is createIfNew behind the queue. All of that is safe to repeat, so it
// asks the client to come back also when the directory is only slow.
func (a *API) createInTurn(call *stackCall, pick pickNodes) error {
	call.creates = true
	done, err := a.creations.admit(call.Context(), a.Cluster.Members.Sharers())
	if err == nil {
		defer done()
		err = a.createIfNew(call, pick)
	}
	if errors.Is(err, errBusy) || errors.Is(err, directory.ErrSlow) {
		return failure(http.StatusTooManyRequests, "%v; nothing was deployed, so try again", err)
	}
	return err
}
