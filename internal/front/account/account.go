// Package account keeps the cluster's accounts: their ceilings, and the list of their apps.
//
// Whose an app is stands in its ID. The list only serves to count and to find them. It is one
// entry of the directory, so of two deploys that want the last place, one gets it.
package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/clock"
	"tidewell/internal/cluster/directory"
)

const keyPrefix = "account/"

// Errors that callers tell apart.
var (
	ErrExists    = errors.New("another account has that name")
	ErrUnknown   = errors.New("no such account")
	ErrSuspended = errors.New("is suspended, and only the operator can resume it")
)

// Account is one customer.
type Account struct {
	ID       app.AccountID `cbor:"1,keyasint"`
	Created  time.Time     `cbor:"2,keyasint"`
	Ceilings Ceilings      `cbor:"3,keyasint"`
	// Apps is sorted. It has each stack from before its first release, and may still have one that was destroyed.
	Apps []app.ID `cbor:"4,keyasint,omitempty"`
	// Suspended bars its tokens and new apps. Each app keeps its own copy of this, since a wake does not look here.
	Suspended bool `cbor:"5,keyasint,omitempty"`
	// Order numbers the last order to suspend or resume, so that after a loss the newest copy of it wins.
	Order int64 `cbor:"6,keyasint,omitempty"`
}

// SetSuspended numbers the order by the clock where it can, since an entry that has gone back in time would use a number again.
func (a *Account) SetSuspended(suspended bool) {
	a.Suspended, a.Order = suspended, max(a.Order+1, time.Now().UnixMilli())
}

func (a *Account) follow(s app.Standing) {
	a.Suspended, a.Order = s.Suspension&app.SuspendedWithAccount != 0, s.AccountOrder
}

// Standing returns that of an app which has followed the account's last order.
func (a Account) Standing() app.Standing {
	return app.Standing{Suspension: app.Suspension(0).With(app.SuspendedWithAccount, a.Suspended), AccountOrder: a.Order}
}

// Following returns the account as it is after an order, unless it knows of a later one.
func (a Account) Following(s app.Standing) Account {
	if s.AccountOrder > a.Order {
		a.follow(s)
	}
	return a
}

// CheckActive fails with ErrSuspended.
func (a Account) CheckActive() error {
	if a.Suspended {
		return fmt.Errorf("the account %s %w", a.ID.Name(), ErrSuspended)
	}
	return nil
}

// New returns an account with the default ceilings.
func New(id app.AccountID) Account {
	return Account{ID: id, Created: time.Now().UTC(), Ceilings: DefaultCeilings}
}

// Store is the cluster's accounts.
type Store struct {
	Directory *directory.Directory
	Clock     *clock.Clock // may be nil
}

// Add stores an account unless it is there already. It fails with ErrExists if another has its name.
func (s Store) Add(ctx context.Context, a Account) error {
	if err := s.put(ctx, a, directory.Absent); !errors.Is(err, directory.ErrConflict) {
		return err
	}
	_, err := s.Get(ctx, a.ID)
	if errors.Is(err, ErrUnknown) {
		return fmt.Errorf("%s: %w", a.ID.Name(), ErrExists)
	}
	return err
}

// Named returns the account that has a name, or ErrUnknown.
func (s Store) Named(ctx context.Context, name string) (Account, error) {
	a, _, err := s.read(ctx, name)
	return a, err
}

// Get is Named, but takes no other account of that name.
func (s Store) Get(ctx context.Context, id app.AccountID) (Account, error) {
	a, _, err := s.readExactly(ctx, id)
	return a, err
}

// errUnchanged, from an edit, spares the write.
var errUnchanged = errors.New("unchanged")

// Edit stores what edit makes of an account, and calls it again if that has changed meanwhile.
func (s Store) Edit(ctx context.Context, id app.AccountID, edit func(*Account) error) (Account, error) {
	for {
		a, version, err := s.readExactly(ctx, id)
		if err != nil {
			return a, err
		}
		if err = edit(&a); errors.Is(err, errUnchanged) {
			return a, nil
		} else if err != nil {
			return a, err
		}
		if err := s.put(ctx, a, version); !errors.Is(err, directory.ErrConflict) {
			return a, err
		}
	}
}

// CatchUp takes the word of an app that has followed a later order than the account knows of.
func (s Store) CatchUp(ctx context.Context, id app.AccountID, with app.Standing) (Account, error) {
	return s.Edit(ctx, id, func(a *Account) error {
		if with.AccountOrder <= a.Order {
			return errUnchanged
		}
		a.follow(with)
		return nil
	})
}

// Follow brings the standing of a stack that has lost records up to its account's last order. With no answer the stack is suspended, until Mend.
func (s Store) Follow(ctx context.Context, id app.ID, own app.Standing) app.Standing {
	if id.Account() == "" {
		return own
	}
	switch a, err := s.Get(ctx, id.Account()); {
	case err == nil && a.Order > own.AccountOrder:
		return app.Standing{Suspension: own.With(app.SuspendedWithAccount, a.Suspended), AccountOrder: a.Order}
	case err != nil && !errors.Is(err, ErrUnknown):
		own.Suspension = own.With(app.SuspendedWithAccount, true)
	}
	return own
}

// Page returns, in order of name, up to limit accounts whose names have the prefix and sort after the name after.
func (s Store) Page(ctx context.Context, prefix, after string, limit int) ([]Account, error) {
	entries, err := s.Directory.List(ctx, keyPrefix+prefix, keyPrefix+after, limit)
	accounts := make([]Account, len(entries))
	for i, entry := range entries {
		err = cmp.Or(err, cbor.Unmarshal(entry.Value, &accounts[i]))
	}
	return accounts, err
}

// Export returns all accounts without their apps, whose IDs say whose they are. It leaves out those in the gaps.
func (s Store) Export(ctx context.Context, gaps *directory.Gaps) (accounts []Account, _ error) {
	err := s.Directory.Survey(ctx, keyPrefix, gaps, func(entry directory.Entry) error {
		var a Account
		err := cbor.Unmarshal(entry.Value, &a)
		if a.Apps = nil; !gaps.Has(directory.ShardOfKey(entry.Key)) {
			accounts = append(accounts, a)
		}
		return err
	})
	return accounts, err
}

func (s Store) readExactly(ctx context.Context, id app.AccountID) (Account, uint64, error) {
	a, version, err := s.read(ctx, id.Name())
	if err == nil && a.ID != id {
		return Account{}, 0, fmt.Errorf("%w: another has the name %s now", ErrUnknown, id.Name())
	}
	return a, version, err
}

func (s Store) read(ctx context.Context, name string) (a Account, version uint64, _ error) {
	entry, err := s.Directory.Get(ctx, keyPrefix+name)
	if errors.Is(err, directory.ErrNotFound) {
		return a, 0, fmt.Errorf("%w: %s", ErrUnknown, name)
	} else if err != nil {
		return a, 0, fmt.Errorf("look up the account %s: %w", name, err)
	}
	err = cbor.Unmarshal(entry.Value, &a)
	return a, entry.Version, err
}

func (s Store) put(ctx context.Context, a Account, ifVersion uint64) error {
	value, err := cbor.Marshal(a)
	if err == nil {
		_, err = s.Directory.Put(ctx, keyPrefix+a.ID.Name(), value, ifVersion)
	}
	return err
}
