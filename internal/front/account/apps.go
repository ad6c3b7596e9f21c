package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
)

const (
	lookupsAtOnce = 32
	// findPatience bounds what a listing waits for the shards of its apps' names.
	findPatience = 3 * time.Second
)

// CheckRoom fails with ErrCeiling or ErrSuspended if the account can have no more apps. Only Admit decides.
func (s Store) CheckRoom(ctx context.Context, id app.AccountID) error {
	a, err := s.Get(ctx, id)
	if err != nil {
		return err
	}
	return s.makeRoom(ctx, &a)
}

// Admit counts a stack, which must have its name, among its account's. It fails as CheckRoom does. It can be repeated.
func (s Store) Admit(ctx context.Context, id app.ID) error {
	return s.insert(ctx, id, func(a *Account) error { return s.makeRoom(ctx, a) })
}

// Readmit is Admit for an app that comes back after a loss, which no ceiling keeps out.
func (s Store) Readmit(ctx context.Context, id app.ID) error {
	return s.insert(ctx, id, func(*Account) error { return nil })
}

func (s Store) insert(ctx context.Context, id app.ID, first func(*Account) error) error {
	_, err := s.Edit(ctx, id.Account(), func(a *Account) error {
		if slices.Contains(a.Apps, id) {
			return errUnchanged
		} else if err := first(a); err != nil {
			return err
		}
		at, _ := slices.BinarySearch(a.Apps, id)
		a.Apps = slices.Insert(a.Apps, at, id)
		return nil
	})
	return err
}

// makeRoom drops the stacks that have lost their names, if the account is full.
func (s Store) makeRoom(ctx context.Context, a *Account) error {
	if a.Suspended || len(a.Apps) < a.Ceilings.Apps {
		return a.CheckActive()
	}
	named := s.Find(ctx, a.Apps)
	if a.Apps = a.Apps[:0]; len(named) >= a.Ceilings.Apps {
		return fmt.Errorf("the account %s has reached its ceiling of %d apps, %w", a.ID.Name(), a.Ceilings.Apps, ErrCeiling)
	}
	for _, entry := range named {
		a.Apps = append(a.Apps, entry.ID)
	}
	return nil
}

// Strike takes a destroyed stack off its account's list.
func (s Store) Strike(ctx context.Context, id app.ID) error {
	_, err := s.Edit(ctx, id.Account(), func(a *Account) error {
		at := slices.Index(a.Apps, id)
		if at < 0 {
			return errUnchanged
		}
		a.Apps = slices.Delete(a.Apps, at, at+1)
		return nil
	})
	return err
}

// Find returns the stacks' entries in order, but for those that are known to have lost their names. One whose shard does not answer has no replicas.
func (s Store) Find(ctx context.Context, ids []app.ID) []directory.App {
	ctx, cancel := context.WithTimeout(ctx, findPatience)
	defer cancel()
	entries := make([]directory.App, len(ids))
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for i, id := range ids {
		lookups.Go(func() error {
			entry, err := s.Directory.HintApp(ctx, id.Name())
			if err == nil && entry.ID != id {
				entry, err = s.Directory.Lookup(ctx, id.Name())
			}
			if err != nil && !errors.Is(err, directory.ErrNotFound) {
				entries[i].ID = id
			} else if entry.ID == id {
				entries[i] = entry
			}
			return nil
		})
	}
	_ = lookups.Wait()
	return slices.DeleteFunc(entries, func(entry directory.App) bool { return entry.ID == "" })
}

// Mend lists each app in its account again, after a shard has lost changes, and gives each account the latest order that its apps have followed.
// It returns the accounts that it had to make anew, and the apps that have yet to follow that order.
func (s Store) Mend(ctx context.Context, standingsOf func(context.Context, []directory.App) map[app.ID]app.Standing) (remade []string, behind []app.ID, _ error) {
	var entries []directory.App
	owned, gaps := map[app.AccountID][]app.ID{}, new(directory.Gaps)
	if err := s.Directory.SurveyApps(ctx, gaps, func(entry directory.App) {
		if owner := entry.ID.Account(); owner != "" {
			owned[owner], entries = append(owned[owner], entry.ID), append(entries, entry)
		}
	}); err != nil {
		return nil, nil, err
	}
	standings := standingsOf(ctx, entries)
	var failures error
	for id, apps := range owned {
		if gaps.Has(directory.ShardOfKey(keyPrefix + id.Name())) { // that shard's own recovery will do it
			continue
		}
		latest := standings[slices.MaxFunc(apps, func(a, b app.ID) int { return cmp.Compare(standings[a].AccountOrder, standings[b].AccountOrder) })]
		a, err := s.CatchUp(ctx, id, latest)
		if errors.Is(err, ErrUnknown) {
			a = New(id)
			a.follow(latest)
			if err = s.Add(ctx, a); err == nil {
				remade = append(remade, id.Name())
			}
		}
		for _, stack := range apps {
			if err == nil && !slices.Contains(a.Apps, stack) {
				err = s.Readmit(ctx, stack)
			}
			// One that is still lost has its own recovery to come.
			if own, answered := standings[stack]; err == nil && answered && a.Suspended != (own.Suspension&app.SuspendedWithAccount != 0) {
				behind = append(behind, stack)
			}
		}
		if !errors.Is(err, ErrExists) { // its apps are then left to the operator
			failures = errors.Join(failures, err)
		}
	}
	slices.Sort(remade)
	return remade, behind, failures
}
