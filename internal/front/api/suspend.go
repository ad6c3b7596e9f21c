package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/front/account"
	"tidewell/internal/front/client"
	"tidewell/internal/front/route"
	"tidewell/internal/front/token"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

const (
	standingCall = "api.standing"
	// followParameter has the call leave the app's own suspension as it is.
	followParameter   = "follow_account"
	suspensionsAtOnce = 8
	standingsAtOnce   = 10_000
)

// suspend serves both PUT and DELETE. Either also has the app follow its account.
func (a *API) suspend(w http.ResponseWriter, call stackCall) error {
	ctx := call.Context()
	unlock, err := a.suspensions.await(ctx, caller{token: string(call.id)}, 1)
	if err != nil {
		return err
	}
	defer unlock()
	var orders app.Standing
	err = verb.Suspend(ctx, a.Stacks, call.id, a.Archiver != nil, func(before app.Standing) (_ app.Standing, err error) {
		if orders = before; !call.URL.Query().Has(followParameter) {
			orders.Suspension = orders.With(app.SuspendedAlone, call.Method == http.MethodPut)
		}
		orders, err = a.followingAccount(ctx, call.id, orders)
		return orders, err
	})
	if err == nil {
		err = a.archiveStanding(ctx, call.id, orders)
	}
	return Answer(w, describeSuspension(orders.Suspension), err)
}

// archiveStanding fails no resume, whose loss would only leave the app suspended.
func (a *API) archiveStanding(ctx context.Context, id app.ID, orders app.Standing) error {
	if a.Archiver == nil {
		return nil
	}
	state, err := a.Stacks.Peek(id)
	if err == nil {
		err = a.Archiver.NoteStanding(context.WithoutCancel(ctx), id, state.Standing(), state.Applied)
	}
	if err == nil || orders.Suspension == 0 {
		return nil
	}
	return failure(http.StatusServiceUnavailable, "the app is suspended, but a restore would resume it, so repeat this once the archive answers: %v", err)
}

func (a *API) followingAccount(ctx context.Context, id app.ID, orders app.Standing) (app.Standing, error) {
	if id.Account() == "" {
		return app.Standing{Suspension: orders.With(app.SuspendedWithAccount, false)}, nil
	}
	owner, err := a.accounts().Get(ctx, id.Account())
	if errors.Is(err, account.ErrUnknown) { // it is left to the operator
		err = nil
	}
	isSuspended := owner.Suspended && !failpoint.Removed(failpoint.Suspension)
	return app.Standing{Suspension: orders.With(app.SuspendedWithAccount, isSuspended), AccountOrder: owner.Order}, err
}

func describeSuspension(orders app.Suspension) client.Suspension {
	return client.Suspension{Alone: orders&app.SuspendedAlone != 0, WithAccount: orders&app.SuspendedWithAccount != 0}
}

// suspendAccount serves both PUT and DELETE. The account's entry changes first, so no app joins its list unseen.
func (a *API) suspendAccount(w http.ResponseWriter, r *http.Request) error {
	owner, err := a.namedAccount(r)
	if err == nil {
		owner, err = a.accounts().Edit(r.Context(), owner.ID, func(edited *account.Account) error {
			edited.SetSuspended(r.Method == http.MethodPut)
			return nil
		})
	}
	if err != nil {
		return err
	}
	var unarchived error
	if a.Archiver != nil {
		unarchived = a.Archiver.NoteAccount(context.WithoutCancel(r.Context()), owner.ID, owner.Standing())
	}
	if err := a.haveAllFollow(r, owner.Apps); err != nil {
		return failure(http.StatusServiceUnavailable, "the account has changed, but not all its apps, so repeat this: %v", err)
	} else if unarchived != nil && owner.Suspended {
		return failure(http.StatusServiceUnavailable, "the account is suspended, but a restore would resume it, so repeat this once the archive answers: %v", unarchived)
	}
	return Answer(w, describeAccount(owner), nil)
}

// standings leaves out the stacks of which no replica answers.
func (a *API) standings(ctx context.Context, entries []directory.App) map[app.ID]app.Standing {
	all := map[app.ID]app.Standing{}
	for some := range slices.Chunk(entries, standingsAtOnce) {
		for id, s := range a.summaries(ctx, some) {
			all[id] = app.Standing{Suspension: s.Suspended, AccountOrder: s.AccountOrder}
		}
	}
	return all
}

func (a *API) haveAllFollow(r *http.Request, ids []app.ID) error {
	failures := make([]error, len(ids))
	var calls errgroup.Group
	calls.SetLimit(suspensionsAtOnce)
	for i, id := range ids {
		calls.Go(func() error {
			if err := a.haveFollow(r, id); err != nil && !errors.Is(err, route.ErrNoApp) {
				failures[i] = fmt.Errorf("%s: %w", id.Name(), err)
			}
			return nil
		})
	}
	_ = calls.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		return fmt.Errorf("%d of %d have not followed:\n%w", len(failures), len(ids), errors.Join(failures...))
	}
	return nil
}

func (a *API) haveFollow(r *http.Request, id app.ID) error {
	named, err := a.Router.Refresh(r.Context(), id.Name())
	if err != nil || named.ID != id {
		return err
	}
	ask, answer := r.Clone(r.Context()), heldAnswer{header: http.Header{}}
	ask.Method, ask.URL = http.MethodPut, &url.URL{Path: "/v1/apps/" + id.Name() + "/suspension", RawQuery: followParameter}
	err = a.takeHome(&answer, stackCall{Request: ask, id: id, named: named, homeLevel: format.Seven}, a.suspend)
	if err == nil && answer.status != http.StatusOK {
		refusal := failure(answer.status, "%s", answer.String())
		_ = json.Unmarshal(answer.Bytes(), refusal) // or else the whole text stands
		return refusal
	}
	return err
}

// checkInGoodStanding leaves the tokens of a suspended account only what shows them that it is.
func (a *API) checkInGoodStanding(ctx context.Context, grant token.Grant, needs token.Action) error {
	if grant.Account == "" || outlastsSuspension(needs) {
		return nil
	}
	owner, err := a.accounts().Get(ctx, grant.Account)
	if err != nil {
		return err
	}
	return owner.CheckActive()
}

func refuseSuspended(id app.ID, orders app.Suspension) error {
	if orders == 0 {
		return nil
	}
	return failure(http.StatusForbidden, "%s is suspended, and only the operator can resume it", id.Name())
}

// heedSuspension keeps a limited token from getting round a suspension, as by destroying the app and deploying it again.
// This replica's word only spares a claim: it is the call's visit that decides.
func (a *API) heedSuspension(call *stackCall, needs token.Action) error {
	if !call.limited || needs == token.View || needs == token.Inspect {
		return nil
	}
	call.Request = call.WithContext(stack.UnlessSuspended(call.Context()))
	hint, _ := a.Stacks.Peek(call.id) // the handler meets its error
	return refuseSuspended(call.id, hint.Suspended)
}

func (a *API) serveStanding(ctx context.Context, _ peer.ID, id app.ID) (app.Standing, error) {
	state, err := a.Stacks.Confirmed(ctx, id)
	return state.Standing(), err
}

// confirmedStanding asks the app's home, which answers for a quorum.
func (a *API) confirmedStanding(ctx context.Context, named *route.Home) (app.Standing, error) {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	home, _, err := a.Router.Locate(ctx, named, stack.Ask{})
	switch {
	case err != nil:
		return app.Standing{}, err
	case home.ID != named.ID:
		return app.Standing{}, fmt.Errorf("%w: %s was destroyed meanwhile", route.ErrNoApp, named.ID.Name())
	case a.Cluster.Members.LevelOf(home.Node) < format.Eight:
		return a.standingOn(ctx, home.Node, home.ID)
	}
	orders, err := peer.Call[app.Standing](ctx, a.peers, home.Node, standingCall, home.ID)
	return orders, stack.Unavailable(err)
}

// standingOn returns what one node knows, which is nothing if it has no replica.
func (a *API) standingOn(ctx context.Context, node peer.ID, id app.ID) (app.Standing, error) {
	ctx, cancel := context.WithTimeout(ctx, summariesTimeout)
	defer cancel()
	held, err := peer.Call[map[app.ID]summary](ctx, a.peers, node, summariesCall, []app.ID{id})
	return app.Standing{Suspension: held[id].Suspended, AccountOrder: held[id].AccountOrder}, stack.Unavailable(err)
}

// refuseSuspendedAnywhere is heedSuspension for a call which does not go to the app's home.
func (a *API) refuseSuspendedAnywhere(r *http.Request, named *route.Home) error {
	if !callerOf(r).limited {
		return nil
	}
	orders, err := a.confirmedStanding(r.Context(), named)
	return cmp.Or(err, refuseSuspended(named.ID, orders.Suspension))
}

// refuseSuspendedLost is that for an app with no quorum. Each node that may still have a copy must answer.
func (a *API) refuseSuspendedLost(r *http.Request, entry directory.App) error {
	if !callerOf(r).limited {
		return nil
	}
	for _, node := range slices.DeleteFunc(slices.Clone(entry.Replicas), a.Cluster.Members.Removed) {
		orders, err := a.standingOn(r.Context(), node, entry.ID)
		if err != nil {
			return failure(http.StatusConflict, "%s is not lost while the node %s may return: the operator can remove it, or destroy the app", entry.ID.Name(), a.Cluster.Members.Name(node))
		} else if orders.Suspension != 0 {
			return refuseSuspended(entry.ID, orders.Suspension)
		}
	}
	return nil
}
