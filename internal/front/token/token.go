// Package token keeps the API tokens that are limited to given apps.
//
// A token is NAME.SECRET. The directory holds only a hash of it, and every use is
// checked with the shard's quorum, so a revoked token fails on all nodes at once.
package token

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
)

const keyPrefix = directory.TokenKeyPrefix

// Errors that callers tell apart.
var (
	ErrExists  = errors.New("a token of that name exists: revoke it first, or choose another name")
	ErrUnknown = errors.New("no such token")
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
}

// Check reports whether a token can be made for the grant.
func (g Grant) Check() error {
	if app.CheckName(g.Name) != nil {
		return fmt.Errorf("bad token name %q: use 1 to 63 lower-case letters, digits and inner hyphens", g.Name)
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
type Store struct{ Directory *directory.Directory }

// Create stores a grant and returns its token, which cannot be had again.
func (s Store) Create(ctx context.Context, grant Grant) (string, error) {
	token := grant.Name + "." + rand.Text()
	grant.Created, grant.Tenures = time.Now().UTC(), map[string]uint64{}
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

// Lookup returns a token's grant, or ErrUnknown.
func (s Store) Lookup(ctx context.Context, token string) (Grant, error) {
	name, _, ok := strings.Cut(token, ".")
	if !ok {
		return Grant{}, ErrUnknown
	}
	found, err := s.get(ctx, name)
	if hash := sha256.Sum256([]byte(token)); err == nil && subtle.ConstantTimeCompare(hash[:], found.Hash[:]) != 1 {
		return Grant{}, ErrUnknown
	}
	return found.Grant, err
}

// Revoke ends the token of the given name, so that no restore brings it back. That holds even with ErrUnknown.
func (s Store) Revoke(ctx context.Context, name string) error {
	found, err := s.get(ctx, name)
	if errors.Is(err, ErrUnknown) && app.CheckName(name) == nil {
		return cmp.Or(s.Directory.Retire(ctx, keyPrefix+name, absentToken+rand.Text()[:12]), err)
	} else if err != nil {
		return err
	}
	if err := s.Directory.Retire(ctx, keyPrefix+name, found.holder()); err != nil {
		return err
	}
	return s.Directory.Delete(ctx, keyPrefix+name, directory.AnyVersion)
}

// List returns the grants in order of name. Gaps is as for the directory's Survey.
func (s Store) List(ctx context.Context, gaps *directory.Gaps) ([]Grant, error) {
	grants := []Grant{}
	err := s.Directory.Survey(ctx, keyPrefix, gaps, func(entry directory.Entry) error {
		var found stored
		err := cbor.Unmarshal(entry.Value, &found)
		grants = append(grants, found.Grant)
		return err
	})
	return grants, err
}

func (s Store) get(ctx context.Context, name string) (found stored, err error) {
	if app.CheckName(name) != nil {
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
