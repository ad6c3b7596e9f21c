package token

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
)

// KeepReached adds to the present export the stacks that its tokens covered in an earlier one, and that may be restored.
func KeepReached(earlier, present [][]byte, mayReturn func(app.ID) bool) error {
	reached := map[[sha256.Size]byte]map[string]app.ID{}
	for _, value := range earlier {
		var found stored
		if err := cbor.Unmarshal(value, &found); err != nil {
			return err
		}
		reached[found.Hash] = found.Reached
	}
	for i, value := range present {
		found := stored{Reached: map[string]app.ID{}}
		err := cbor.Unmarshal(value, &found)
		if err != nil {
			return err
		}
		for name, id := range reached[found.Hash] {
			if found.Reached[name] == "" && mayReturn(id) {
				found.Reached[name] = id
			}
		}
		if present[i], err = cbor.Marshal(found); err != nil {
			return err
		}
	}
	return nil
}

// Rebind lets the exported tokens that this cluster has cover the heirs of the stacks that they covered, whose tenures may differ.
func (s Store) Rebind(ctx context.Context, exported [][]byte, heirOf func(app.ID) (_ directory.App, exists bool, _ error)) error {
	for _, value := range exported {
		var found stored
		if err := cbor.Unmarshal(value, &found); err != nil {
			return err
		}
		for _, id := range found.Reached {
			heir, exists, err := heirOf(id)
			if err == nil && exists {
				err = s.bind(ctx, found, heir)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// bind leaves alone another token of that name, and brings back none that is revoked meanwhile.
func (s Store) bind(ctx context.Context, exported stored, heir directory.App) error {
	key, name := keyPrefix+exported.Grant.Name, heir.ID.Name()
	for {
		entry, err := s.Directory.Get(ctx, key)
		if errors.Is(err, directory.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		here := stored{Grant: Grant{Tenures: map[string]uint64{}}}
		if err := cbor.Unmarshal(entry.Value, &here); err != nil || here.Hash != exported.Hash {
			return err
		}
		if !slices.Contains(here.Grant.Apps, name) {
			here.Grant.Apps = append(here.Grant.Apps, name)
		} else if here.Grant.Tenures[name] == heir.Tenure {
			return nil
		}
		here.Grant.Tenures[name] = heir.Tenure
		value, err := cbor.Marshal(here)
		if err == nil {
			_, err = s.Directory.Put(ctx, key, value, entry.Version)
		}
		if !errors.Is(err, directory.ErrConflict) {
			return err
		}
	}
}
