// Package token keeps the API tokens that are limited to an account, or to given apps of the operator's.
//
// A token is NAME.SECRET, or ACCOUNT/NAME.SECRET, which no earlier release takes for one.
// The directory holds only a hash of it, and every use is
// checked with the shard's quorum, so a revoked token fails on all nodes at once.
package token

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/clock"
	"tidewell/internal/cluster/directory"
)

const (
	keyPrefix   = directory.TokenKeyPrefix
	maxPatterns = 100
)

// Errors that callers tell apart.
var (
	ErrExists  = errors.New("a token of that name exists: revoke it first, or choose another name")
	ErrUnknown = errors.New("no such token")
	ErrTooMany = errors.New("the account has all the tokens that it can have")
	ErrExpired = errors.New("the token has expired")
)

// Grant says what a token may do.
type Grant struct {
	Name string `cbor:"1,keyasint" json:"name"`
	// Apps lists the names of the apps that it may deploy and use, which need not exist yet.
	Apps []string `cbor:"2,keyasint" json:"apps"`
	// Metrics lets it read the nodes' metrics.
	Metrics bool      `cbor:"3,keyasint" json:"metrics"`
	Created time.Time `cbor:"4,keyasint" json:"created"`
	// Tenures holds, by name, the tenure that an app must have. Create fills it in, and leaves out zeros.
	Tenures map[string]uint64 `cbor:"5,keyasint,omitempty" json:"-"`

	// A token of an account has these in place of Apps, Metrics and Tenures. So a release that drops them leaves it no right.
	Account app.AccountID `cbor:"6,keyasint,omitempty" json:"account,omitempty"`
	Role    Role          `cbor:"7,keyasint,omitempty" json:"role,omitempty"`
	// Patterns, if there are any, limit it to the account's apps that one matches.
	Patterns []string  `cbor:"8,keyasint,omitempty" json:"patterns,omitempty"`
	Expires  time.Time `cbor:"9,keyasint,omitzero" json:"expires,omitzero"`
}

// NameIn returns the full name of an account's token.
func NameIn(account, name string) string { return account + "/" + name }

// AccountNameOf takes a token or its full name, and returns "" unless it is an account's.
func AccountNameOf(token string) string {
	name, _, _ := strings.Cut(token, ".")
	if account, _, ok := strings.Cut(name, "/"); ok && isName(name) {
		return account
	}
	return ""
}

func isName(name string) bool {
	account, own, ok := strings.Cut(name, "/")
	return app.CheckName(name) == nil || ok && app.CheckAccountName(account) == nil && app.CheckName(own) == nil
}

// Check reports whether a token can be made for the grant.
func (g Grant) Check() error {
	if !isName(g.Name) || AccountNameOf(g.Name) != g.Account.Name() {
		return fmt.Errorf("bad token name %.110q: use 1 to 63 lower-case letters, digits and inner hyphens", g.Name)
	} else if g.Account != "" {
		return g.checkInAccount()
	} else if g.Role != "" || len(g.Patterns) > 0 || !g.Expires.IsZero() {
		return errors.New("only an account's token has a role, patterns or an expiry: add --account NAME")
	}
	if len(g.Apps) == 0 && !g.Metrics {
		return errors.New("the token would allow nothing: add --app NAME or --metrics")
	}
	var bad error
	for _, name := range g.Apps {
		bad = errors.Join(bad, app.CheckName(name))
	}
	return bad
}

func (g Grant) checkInAccount() error {
	if actionsOf[g.Role] == nil {
		return fmt.Errorf("bad role %.20q: give --role %s, %s or %s", g.Role, Reader, Deployer, Admin)
	} else if len(g.Patterns) > maxPatterns {
		return fmt.Errorf("%d patterns: the limit is %d", len(g.Patterns), maxPatterns)
	}
	for _, pattern := range g.Patterns {
		if app.CheckName(strings.ReplaceAll(pattern, "*", "a")) != nil {
			return fmt.Errorf("bad pattern %.70q: give an app's name, in which * stands for any text", pattern)
		}
	}
	return nil
}

type stored struct {
	Grant Grant             `cbor:"1,keyasint"`
	Hash  [sha256.Size]byte `cbor:"2,keyasint"`
	// Follows has the absentNotes that are older than the token, and so do not revoke it.
	Follows []string `cbor:"3,keyasint,omitempty"`
	// Ended has, in an export, the tenures of the names whose apps were destroyed. Grant.Apps lacks those.
	Ended map[string]uint64 `cbor:"4,keyasint,omitempty"`
	// Reached has, in an export, the stack that the token was last seen to cover under each name.
	Reached map[string]app.ID `cbor:"5,keyasint,omitempty"`
	// Ceilings has, in an export, those that the apps of Ended have left.
	Ceilings map[string]app.Limits `cbor:"6,keyasint,omitempty"`
}

// Store is the cluster's tokens.
type Store struct {
	Directory *directory.Directory
	Clock     *clock.Clock // may be nil
}

// Create stores a grant and returns its token, which cannot be had again.
func (s Store) Create(ctx context.Context, grant Grant) (string, error) {
	token := grant.Name + "." + rand.Text()
	grant.Created, grant.Tenures = s.Clock.Now().UTC(), map[string]uint64{}
	return token, s.put(ctx, grant, sha256.Sum256([]byte(token)))
}

// put binds the grant to the apps that have its names now, or that next do, unless it has a tenure for them.
func (s Store) put(ctx context.Context, grant Grant, hash [sha256.Size]byte) error {
	for _, name := range grant.Apps {
		if grant.Tenures[name] != 0 {
			continue
		} else if tenure, err := s.Directory.Tenure(ctx, name); err != nil {
			return err
		} else if tenure != 0 {
			grant.Tenures[name] = tenure
		}
	}
	retired, err := s.Directory.Retired(ctx, keyPrefix+grant.Name)
	if err != nil {
		return err
	}
	value, err := cbor.Marshal(stored{Grant: grant, Hash: hash, Follows: absentNotes(retired)})
	if err == nil {
		_, err = s.Directory.Put(ctx, keyPrefix+grant.Name, value, directory.Absent)
	}
	if errors.Is(err, directory.ErrConflict) {
		err = ErrExists
	}
	return err
}

// Lookup returns a token's grant, ErrUnknown or ErrExpired.
func (s Store) Lookup(ctx context.Context, token string) (Grant, error) {
	name, _, ok := strings.Cut(token, ".")
	if !ok {
		return Grant{}, ErrUnknown
	}
	found, err := s.get(ctx, name)
	if hash := sha256.Sum256([]byte(token)); err == nil && subtle.ConstantTimeCompare(hash[:], found.Hash[:]) != 1 {
		return Grant{}, ErrUnknown
	} else if expires := found.Grant.Expires; !expires.IsZero() && !s.Clock.Latest().Before(expires) {
		return Grant{}, fmt.Errorf("%w, at %s", ErrExpired, expires.UTC().Format(time.RFC3339))
	}
	return found.Grant, err
}

// Revoke ends the token of the given name, so that no restore brings it back. That holds even with ErrUnknown.
func (s Store) Revoke(ctx context.Context, name string) error {
	_, err := s.RevokeWithMark(ctx, name)
	return err
}

// RevokeWithMark also returns, unless nothing was done, the mark by which Unmarked leaves the token out.
func (s Store) RevokeWithMark(ctx context.Context, name string) (mark string, _ error) {
	found, err := s.get(ctx, name)
	holder := found.holder()
	if errors.Is(err, ErrUnknown) && isName(name) {
		holder = absentToken + rand.Text()[:12]
	} else if err != nil {
		return "", err
	}
	if err := s.Directory.Retire(ctx, keyPrefix+name, holder); err != nil {
		return "", err
	} else if found.Grant.Name != "" {
		if err := s.Directory.Delete(ctx, keyPrefix+name, directory.AnyVersion); err != nil {
			return "", err
		}
	}
	return markPrefix(name) + holder, err
}

// List returns the grants in order of name. Gaps is as for the directory's Survey.
func (s Store) List(ctx context.Context, gaps *directory.Gaps) ([]Grant, error) {
	return s.list(ctx, keyPrefix, gaps)
}

// ListOf is List for one account.
func (s Store) ListOf(ctx context.Context, id app.AccountID, gaps *directory.Gaps) ([]Grant, error) {
	grants, err := s.list(ctx, keyPrefix+NameIn(id.Name(), ""), gaps)
	return slices.DeleteFunc(grants, func(g Grant) bool { return g.Account != id }), err
}

func (s Store) list(ctx context.Context, prefix string, gaps *directory.Gaps) ([]Grant, error) {
	grants := []Grant{}
	err := s.Directory.Survey(ctx, prefix, gaps, func(entry directory.Entry) error {
		var found stored
		err := cbor.Unmarshal(entry.Value, &found)
		grants = append(grants, found.Grant)
		return err
	})
	return grants, err
}

func (s Store) get(ctx context.Context, name string) (found stored, err error) {
	if !isName(name) {
		return found, ErrUnknown
	}
	entry, err := s.Directory.Get(ctx, keyPrefix+name)
	if errors.Is(err, directory.ErrNotFound) {
		return found, ErrUnknown
	} else if err != nil {
		return found, fmt.Errorf("look up token: %w", err)
	}
	err = cbor.Unmarshal(entry.Value, &found)
	return found, err
}
