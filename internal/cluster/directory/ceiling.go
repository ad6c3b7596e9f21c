package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
)

// The tokens of a tenure that has ended may deploy its name again. So the ceilings of a name's
// last destroyed apps are kept under this prefix, in the name's own shard.
const ceilingKeyPrefix = "ceiling/"

type keptCeiling struct {
	Tenure uint64     `cbor:"1,keyasint"`
	Limits app.Limits `cbor:"2,keyasint"`
}

type ceilings []keptCeiling

func (all ceilings) of(tenure uint64) app.Limits {
	for _, kept := range all {
		if kept.Tenure == tenure {
			return kept.Limits
		}
	}
	return app.Limits{}
}

// KeepCeiling notes the ceiling of a tenure. It can be repeated.
func (d *Directory) KeepCeiling(ctx context.Context, name string, tenure uint64, ceiling app.Limits) error {
	for {
		all, version, err := d.readCeilings(ctx, name)
		if err != nil || all.of(tenure) == ceiling {
			return err
		}
		all = slices.DeleteFunc(all, func(kept keptCeiling) bool { return kept.Tenure == tenure })
		value, err := cbor.Marshal(append(all[max(0, len(all)+1-retiredPerKey):], keptCeiling{tenure, ceiling}))
		if err == nil {
			_, err = d.Put(ctx, ceilingKeyPrefix+name, value, version)
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// Ceiling returns what KeepCeiling has noted, or zero.
func (d *Directory) Ceiling(ctx context.Context, name string, tenure uint64) (app.Limits, error) {
	all, _, err := d.readCeilings(ctx, name)
	return all.of(tenure), err
}

func (d *Directory) readCeilings(ctx context.Context, name string) (all ceilings, version uint64, _ error) {
	got, err := d.ask(ctx, request{Shard: ShardOfName(name), Get: new(ceilingKeyPrefix + name)})
	if err == nil && len(got.Entries) > 0 {
		version, err = got.Entries[0].Version, cbor.Unmarshal(got.Entries[0].Value, &all)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("read the ceiling of %s: %w", name, err)
	}
	return all, version, nil
}
