package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/front/account"
	"tidewell/internal/front/client"
)

func (a *API) accounts() account.Store {
	return account.Store{Directory: a.Cluster.Directory, Clock: a.Stacks.Clock}
}

func describeAccount(found account.Account) client.Account {
	return client.Account{
		Name: found.ID.Name(), ID: found.ID, Created: found.Created.UTC(), Apps: len(found.Apps), Ceilings: found.Ceilings, DomainProof: account.Proof(found.ID),
		Suspended: found.Suspended,
	}
}

// decodeStrictly refuses a field that this release would ignore.
func decodeStrictly(body io.Reader, into any) error {
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return badRequest(err)
	}
	return nil
}

// namedAccount returns the one in the call's path, or else the caller's own. A call on behalf of one gets no other.
func (a *API) namedAccount(r *http.Request) (account.Account, error) {
	if own := callerOf(r).account(); own != "" {
		return a.accounts().Get(r.Context(), own)
	}
	name := r.PathValue("account")
	if err := app.CheckAccountName(name); err != nil {
		return account.Account{}, badRequest(err)
	}
	return a.accounts().Named(r.Context(), name)
}

// checkAccountsAreKnown waits for the upgrade's end, since an earlier release would leave accounts out of the archive.
func (a *API) checkAccountsAreKnown() error {
	if a.Cluster.Members.Level() < format.Seven {
		return failure(http.StatusConflict, "accounts need every node to be upgraded first: `tidewell nodes` shows each node's level")
	}
	return nil
}

func (a *API) createAccount(w http.ResponseWriter, r *http.Request) error {
	var asked client.NewAccount
	if err := decodeStrictly(r.Body, &asked); err != nil {
		return err
	} else if err := cmp.Or(app.CheckAccountName(asked.Name), asked.Check()); err != nil {
		return badRequest(err)
	} else if err := a.checkAccountsAreKnown(); err != nil {
		return err
	}
	made := account.New(app.NewAccountID(asked.Name))
	asked.Apply(&made.Ceilings)
	return Answer(w, describeAccount(made), a.accounts().Add(r.Context(), made))
}

func (a *API) showAccount(w http.ResponseWriter, r *http.Request) error {
	found, err := a.namedAccount(r)
	return Answer(w, describeAccount(found), err)
}

func (a *API) changeAccount(w http.ResponseWriter, r *http.Request) error {
	var change client.AccountChange
	if err := decodeStrictly(r.Body, &change); err != nil {
		return err
	} else if err := change.Check(); err != nil {
		return badRequest(err)
	}
	found, err := a.namedAccount(r)
	if err == nil {
		found, err = a.accounts().Edit(r.Context(), found.ID, func(edited *account.Account) error {
			change.Apply(&edited.Ceilings)
			return nil
		})
	}
	return Answer(w, describeAccount(found), err)
}

func (a *API) listAccounts(w http.ResponseWriter, r *http.Request) error {
	paging, err := readPaging(r)
	if err != nil {
		return err
	}
	found, err := a.accounts().Page(r.Context(), paging.Prefix, paging.After, paging.Limit)
	page := client.Page[client.Account]{Items: []client.Account{}}
	for _, each := range found {
		page.Items = append(page.Items, describeAccount(each))
	}
	if len(found) == paging.Limit {
		page.Next = found[len(found)-1].ID.Name()
	}
	return Answer(w, page, err)
}

// underAccountCeilings bounds a release, whoever makes it.
func (a *API) underAccountCeilings(ctx context.Context, owner app.AccountID, next *app.Release, change client.Change) error {
	found, err := a.accounts().Get(ctx, owner)
	if err != nil {
		return err
	}
	return found.Ceilings.Apply(next, account.Given{
		Idle: change.Idle, MemoryBytes: change.MemoryBytes, DiskBytes: change.DiskBytes, CPUs: change.CPUs, Processes: change.Processes,
	})
}

// settleInAccount bounds a stack's next release, and gives the stack its place in the account if it has none yet.
func (a *API) settleInAccount(ctx context.Context, id app.ID, next *app.Release, change client.Change, isFirst bool) error {
	if err := a.underAccountCeilings(ctx, id.Account(), next, change); err != nil || !isFirst {
		return err
	}
	return a.accounts().Admit(ctx, id)
}

// strike may fail: an account that is full drops such stacks itself, and no listing shows them.
func (a *API) strike(ctx context.Context, id app.ID) {
	if id.Account() == "" {
		return
	}
	if err := a.accounts().Strike(ctx, id); err != nil {
		a.Logger.Warn("a destroyed app stays on its account's list", "stack", id, "error", err)
	}
}

// mendAccounts ends a recovery or a restore.
func (a *API) mendAccounts(r *http.Request, out io.Writer) error {
	remade, behind, err := a.accounts().Mend(r.Context(), a.standings)
	if len(remade) > 0 {
		fmt.Fprintf(out, "These accounts were lost, and are back with their apps and the default ceilings: %s\n", strings.Join(remade, " "))
	}
	if err != nil {
		err = fmt.Errorf("list the apps in their accounts again: %w", err)
	}
	if late := a.haveAllFollow(r, behind); late != nil {
		err = errors.Join(err, failure(http.StatusServiceUnavailable, "repeat `tidewell suspend --account` or `resume --account` for the accounts of these apps: %v", late))
	}
	return err
}
