package api

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/front/account"
	"tidewell/internal/front/client"
	"tidewell/internal/stack/archive"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/bucket"
)

// ownerOfRestored returns the account of an archived stack, which it brings back first if the cluster lacks it.
// If another has that account's name by now, the app can only be had as the operator's copy.
func (a *API) ownerOfRestored(ctx context.Context, asked client.Unarchive, name string) (app.AccountID, error) {
	owner := asked.ID.Account()
	if owner == "" {
		return "", nil
	} else if err := app.CheckAccountName(owner.Name()); err != nil {
		return "", badRequest(err)
	} else if _, err := a.accounts().Get(ctx, owner); !errors.Is(err, account.ErrUnknown) {
		return owner, err
	}
	lineage, err := a.openLineage(ctx, asked.ArchiveSource)
	if err != nil {
		return "", err
	}
	archived, err := a.archivedAccount(ctx, lineage, owner)
	if err != nil {
		return "", err
	}
	switch err := a.restoreAccount(ctx, lineage, archived); {
	case !errors.Is(err, account.ErrExists):
		return owner, err
	case name == asked.ID.Name():
		return "", failure(http.StatusConflict, "it belongs to an account called %s, which is not this cluster's of that name: `--app %s --as NAME` restores a copy for the operator", owner.Name(), asked.ID)
	}
	return "", nil
}

// archivedAccount does with the default ceilings if the roster lacks the account, which must keep no app out.
func (a *API) archivedAccount(ctx context.Context, lineage archive.Lineage, owner app.AccountID) (account.Account, error) {
	roster, err := a.recentRoster(ctx, lineage)
	if at := slices.IndexFunc(roster.Accounts, func(each account.Account) bool { return each.ID == owner }); at >= 0 {
		return roster.Accounts[at], nil
	}
	return account.New(owner), err
}

func (a *API) restoreAccount(ctx context.Context, lineage archive.Lineage, archived account.Account) error {
	if err := a.checkAccountsAreKnown(); err != nil {
		return err
	}
	last, err := lineage.AccountStanding(ctx, archived.ID)
	if err != nil {
		return err
	}
	return a.accounts().Add(ctx, archived.Following(last))
}

// restoreAccounts adds those that the cluster lacks, and returns those whose names others have.
func (a *API) restoreAccounts(ctx context.Context, lineage archive.Lineage, roster archive.Roster) (displaced []string, _ error) {
	var bills errgroup.Group
	bills.SetLimit(booksAtOnce)
	for _, archived := range roster.Accounts { // in order, since the first of two with one name gets it
		if err := a.restoreAccount(ctx, lineage, archived); errors.Is(err, account.ErrExists) {
			displaced = append(displaced, archived.ID.Name())
		} else if err != nil {
			return nil, errors.Join(err, bills.Wait())
		} else {
			bills.Go(func() error { return a.restoreBill(ctx, lineage, archived.ID) })
		}
	}
	return displaced, bills.Wait()
}

// suspendAsArchived comes before the stack's first release, so that it never serves.
// The account may have come from a roster that is older than the stack's last point, and then takes the stack's word.
func (a *API) suspendAsArchived(ctx context.Context, id app.ID, archived app.Standing) error {
	if id.Account() != "" {
		if _, err := a.accounts().CatchUp(ctx, id.Account(), archived); err != nil {
			return err
		}
	}
	if now, err := a.followingAccount(ctx, id, archived); err != nil || now == (app.Standing{}) {
		return err
	}
	return verb.Suspend(ctx, a.Stacks, id, false, func(now app.Standing) (app.Standing, error) {
		now.Suspension |= archived.Suspension
		return a.followingAccount(ctx, id, now)
	})
}

func isRosterLost(err error) bool {
	return errors.Is(err, bucket.ErrMissing) || errors.Is(err, bucket.ErrDamaged)
}
