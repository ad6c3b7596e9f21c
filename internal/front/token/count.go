package token

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
)

// yieldedPrefix and a token's name is the key of the stacks that gave up their place under it.
const yieldedPrefix = "yielded/"

// ErrTooManyApps means that a token has as many apps as it may.
var ErrTooManyApps = errors.New("the token has as many apps as its ceiling allows")

// Apps is Directory.Apps for the apps that a grant covers.
func (s Store) Apps(ctx context.Context, grant Grant, prefix, after string, limit int) (apps []directory.App, _ error) {
	for _, pattern := range grant.Apps {
		stem, open := strings.CutSuffix(pattern, "*")
		var found []directory.App
		var err error
		switch {
		case !open && stem > after && strings.HasPrefix(stem, prefix):
			var one directory.App
			if one, err = s.Directory.Lookup(ctx, stem); err == nil {
				found = append(found, one)
			}
		case open && (strings.HasPrefix(stem, prefix) || strings.HasPrefix(prefix, stem)):
			found, err = s.Directory.Apps(ctx, max(stem, prefix), after, limit)
		}
		if err != nil && !errors.Is(err, directory.ErrNotFound) {
			return nil, err
		}
		apps = append(apps, found...)
	}
	slices.SortFunc(apps, func(a, b directory.App) int { return strings.Compare(a.ID.Name(), b.ID.Name()) })
	apps = slices.CompactFunc(apps, func(a, b directory.App) bool { return a.ID.Name() == b.ID.Name() })
	return apps[:min(len(apps), limit)], nil
}

// CheckRoom fails with ErrTooManyApps if the grant has no room for another app. Only Admit decides.
func (s Store) CheckRoom(ctx context.Context, grant Grant) error {
	if !grant.mayOverflow() {
		return nil
	}
	count, _, _, err := s.count(ctx, grant)
	if err == nil && count >= grant.Ceilings.Apps {
		return grant.tooMany()
	}
	return err
}

// Admit decides whether a stack that has claimed its name may get its first release. If not, destroy it.
//
// Every stack claims before it counts, so the last to be admitted has counted all the others. Racers
// that count too many yield one at a time, by compare-and-swap, until the rest fit.
func (s Store) Admit(ctx context.Context, grant Grant, id app.ID) error {
	for grant.mayOverflow() {
		count, yielded, version, err := s.count(ctx, grant)
		switch {
		case err != nil:
			return err
		case slices.Contains(yielded, id):
			return grant.tooMany()
		case count <= grant.Ceilings.Apps:
			return nil
		}
		value, err := cbor.Marshal(append(yielded, id))
		if err == nil {
			_, err = s.Directory.Put(ctx, yieldedPrefix+grant.Name, value, version)
		}
		if err == nil {
			return grant.tooMany()
		} else if !errors.Is(err, directory.ErrConflict) {
			return err
		}
	}
	return nil
}

// count returns how many of the grant's apps hold a place, and those that have yielded and still have their names.
func (s Store) count(ctx context.Context, grant Grant) (count int, yielded []app.ID, version uint64, _ error) {
	var recorded []app.ID
	entry, err := s.Directory.Get(ctx, yieldedPrefix+grant.Name)
	if err == nil {
		err = cbor.Unmarshal(entry.Value, &recorded)
	}
	if err != nil && !errors.Is(err, directory.ErrNotFound) {
		return 0, nil, 0, fmt.Errorf("count the token's apps: %w", err)
	}
	apps, err := s.Apps(ctx, grant, "", "", maxApps*2)
	for _, found := range apps {
		if slices.Contains(recorded, found.ID) {
			yielded = append(yielded, found.ID)
		}
	}
	return len(apps) - len(yielded), yielded, entry.Version, err
}

func (g Grant) mayOverflow() bool {
	return len(g.Apps) > g.Ceilings.Apps || slices.ContainsFunc(g.Apps, func(pattern string) bool { return strings.HasSuffix(pattern, "*") })
}

func (g Grant) tooMany() error {
	return fmt.Errorf("%w, which is %d: destroy one, or ask the operator for more", ErrTooManyApps, g.Ceilings.Apps)
}
