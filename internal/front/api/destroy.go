package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/failpoint"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

const fateCall = "api.fate"

// fate is what one node knows of a stack. With neither field set, that is nothing.
type fate struct{ Held, Destroyed bool }

func (a *API) serveFate(_ context.Context, _ peer.ID, id app.ID) (fate, error) {
	group := directory.GroupID(id)
	return fate{Held: a.Cluster.Groups.Holds(group), Destroyed: a.Cluster.Groups.IsDestroyed(group)}, nil
}

// noteIfDeleted keeps a destroy on this node if an earlier one was cut short, and has left no home to take it to.
func (a *API) noteIfDeleted(call *stackCall) (err error) {
	if call.named, err = a.namedApp(call.Request); err != nil {
		return err
	}
	if a.isDeleted(call.Request, call.named.App) {
		call.deleted, call.home = true, a.peers.Self()
	}
	return nil
}

func (a *API) isDeleted(r *http.Request, entry directory.App) bool {
	var destroyed atomic.Bool
	peer.FirstToAgree(r.Context(), entry.Replicas, summariesTimeout, func(ctx context.Context, node peer.ID) bool {
		known, _ := peer.Call[fate](ctx, a.peers, node, fateCall, entry.ID) // silence proves nothing
		if known.Destroyed {
			destroyed.Store(true)
		}
		return known.Held || known.Destroyed
	})
	return destroyed.Load() && a.checkLost(r.Context(), entry, callerOf(r)) == nil
}

func (a *API) destroy(w http.ResponseWriter, call stackCall) error {
	if call.deleted {
		return Answer(w, struct{}{}, a.abandonApp(call.Context(), call.id, nil))
	}
	return Answer(w, struct{}{}, a.destroyApp(call.Context(), call.id, !call.limited))
}

// destroyApp deletes the data before it frees the name, so that a failure leaves an
// app that the user can still see and destroy again. Only the operator's order goes on beside full disks, to empty them.
func (a *API) destroyApp(ctx context.Context, id app.ID, byOperator bool) error {
	if err := a.keepCeiling(ctx, id); err != nil && !byOperator {
		return err
	}
	var heir verb.Heir
	var owed *stack.Usage
	if id.Account() != "" {
		heir = func(last stack.Usage) (err error) {
			owed, err = a.closeBookOrOwe(ctx, id, last, byOperator)
			return err
		}
	}
	if err := verb.Destroy(ctx, a.Stacks, id, heir); err != nil {
		return err
	} else if err := a.closeOwedBook(ctx, id, owed); err != nil {
		return err
	}
	failpoint.Hit("destroy.deleted")
	ctx, cancel := outlastingClient(ctx)
	defer cancel()
	if err := a.giveUpNames(ctx, id); err != nil {
		return failure(http.StatusServiceUnavailable, "the app's data is deleted, but not its name: %v; finish with `tidewell destroy --lost %s`", err, id.Name())
	}
	return nil
}

// abandon destroys an app that has no quorum to do it. Replicas that are away are deleted when they return.
func (a *API) abandon(w http.ResponseWriter, r *http.Request) error {
	home, err := a.namedApp(r)
	if err != nil {
		return err
	}
	if err := cmp.Or(a.checkLost(r.Context(), home.App, callerOf(r)), a.refuseSuspendedLost(r, home.App)); err != nil {
		return err
	}
	owed, err := a.closeLostBook(r, home.App)
	if err != nil {
		return err
	}
	return Answer(w, struct{}{}, a.abandonApp(r.Context(), home.ID, owed))
}

func (a *API) abandonApp(ctx context.Context, id app.ID, owed *stack.Usage) error {
	if err := a.Cluster.Directory.Abandon(id); err != nil {
		return fmt.Errorf("give up %s: %w", id.Name(), err)
	} else if err := a.closeOwedBook(ctx, id, owed); err != nil {
		return err
	}
	ctx, cancel := outlastingClient(ctx)
	defer cancel()
	return a.giveUpNames(ctx, id)
}

// mayReturn takes no silence for a loss. A silent node counts as lost once it is listed as down, and for a
// limited token, whose holder cannot know what became of it, once it is removed.
func mayReturn(listedUp, removed bool, by caller) bool { return !removed && (listedUp || by.limited) }

func (a *API) checkLost(ctx context.Context, entry directory.App, by caller) error {
	replicas := entry.Replicas
	if known := a.summaries(ctx, []directory.App{entry})[entry.ID]; len(known.Replicas) > 0 {
		replicas = known.Replicas // the directory may lag behind a move
	}
	hosts, err := a.domainsOf(ctx, entry.ID)
	if err != nil {
		return err
	}
	var holders, awaited, down []peer.ID
	for _, id := range replicas {
		asking, cancel := context.WithTimeout(ctx, summariesTimeout)
		held, err := peer.Call[map[app.ID]summary](asking, a.peers, id, summariesCall, []app.ID{entry.ID})
		cancel()
		switch node, listed := a.Cluster.Members.Get(id); {
		case len(held) > 0:
			holders = append(holders, id)
		case err != nil && mayReturn(listed && node.Health == member.Up, a.Cluster.Members.Removed(id), by):
			awaited = append(awaited, id)
		case err != nil && len(hosts) > 0 && !a.Cluster.Members.Removed(id):
			down = append(down, id) // it may only be cut off, and a stack serves its domains without the directory's quorum
		}
	}
	switch name := entry.ID.Name(); {
	case len(holders) > len(replicas)/2:
		return failure(http.StatusConflict, "%s is not lost: destroy it without --lost", name)
	case len(holders)+len(awaited)+len(down) <= len(replicas)/2:
		return ctx.Err()
	case len(holders)+len(awaited) <= len(replicas)/2:
		return failure(http.StatusConflict, "%s may still serve its domains on %v, if those are only cut off: bring them back, or switch them off and `tidewell remove` them", name, a.names(down))
	case by.limited:
		return failure(http.StatusConflict, "%s is not lost while the nodes %v may return: the operator can remove them, or destroy it", name, a.names(awaited))
	default:
		return failure(http.StatusConflict, "%s is not lost while `tidewell nodes` lists %v as up", name, a.names(awaited))
	}
}

// giveUpNames is freeNames for an app that has had an owner: its tokens do not cover the name's next.
func (a *API) giveUpNames(ctx context.Context, id app.ID) error {
	entry, err := a.Cluster.Directory.Lookup(ctx, id.Name())
	if entry.ID == id {
		err = errors.Join(a.retireOrigin(ctx, id), a.Cluster.Directory.EndTenure(ctx, entry))
	}
	if err != nil && !errors.Is(err, directory.ErrNotFound) {
		return fmt.Errorf("free the name: %w", err)
	}
	return a.freeNames(ctx, id)
}

// freeNames releases a stack's domains and its name.
func (a *API) freeNames(ctx context.Context, id app.ID) error {
	hosts, err := a.domainsOf(ctx, id)
	if err != nil {
		return err
	}
	for _, host := range hosts {
		if err := a.releaseDomain(ctx, id, host, a.Domains.RemoveFromDestroyed); err != nil {
			return err
		}
	}
	if err := a.Cluster.Directory.Release(ctx, id); err != nil {
		return fmt.Errorf("free the name: %w", err)
	}
	a.strike(ctx, id)
	return nil
}
