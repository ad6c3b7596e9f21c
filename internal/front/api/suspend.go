package api

import (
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
	"tidewell/internal/stack/verb"
)

const (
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
	return Answer(w, describeSuspension(orders.Suspension), err)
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
	if err := a.haveAllFollow(r, owner.Apps); err != nil {
		return failure(http.StatusServiceUnavailable, "the account has changed, but not all its apps, so repeat this: %v", err)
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

// refuseSuspendedAtHome keeps a limited token from getting round a suspension, as by destroying the app and deploying it again.
func (a *API) refuseSuspendedAtHome(call stackCall, needs token.Action) error {
	if !call.limited || needs == token.View || needs == token.Inspect {
		return nil
	}
	state, _ := a.Stacks.Peek(call.id) // the handler meets its error
	return refuseSuspended(call.id, state.Suspended)
}

// refuseSuspendedAnywhere is that for a call which does not go to the app's home.
func (a *API) refuseSuspendedAnywhere(r *http.Request, entry directory.App) error {
	if !callerOf(r).limited {
		return nil
	}
	return refuseSuspended(entry.ID, a.summaries(r.Context(), []directory.App{entry})[entry.ID].Suspended)
}
