package directory

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/zeebo/xxh3"

	"tidewell/internal/store/group"
)

// A name's tenures are numbered from zero, and one ends when its app is destroyed. So what
// was granted to one owner of a name can be told from what the next is due. The number of the
// next is kept under this prefix, in the name's own shard.
const tenureKeyPrefix = "tenure/"

// endedElsewhere marks a tenure that is outside this cluster's count.
const endedElsewhere = 1 << 63

// EndedTenure stands for one that had ended in the cluster that is named. It is never a name's next.
func EndedTenure(cluster string, tenure uint64) uint64 {
	return endedElsewhere | xxh3.HashStringSeed(cluster, tenure)>>2
}

// Tenure returns the tenure of the app that has a name, or NextTenure if none does or it is an account's.
func (d *Directory) Tenure(ctx context.Context, name string) (uint64, error) {
	a, err := d.Lookup(ctx, name)
	if errors.Is(err, ErrNotFound) || a.ID.Account() != "" {
		return d.NextTenure(ctx, name)
	}
	return a.Tenure, err
}

// NextTenure returns the first tenure of a name that has not ended.
func (d *Directory) NextTenure(ctx context.Context, name string) (uint64, error) {
	next, _, err := d.readTenure(ctx, name)
	return next, err
}

// EndTenure is called before an app's name is released. It can be repeated.
func (d *Directory) EndTenure(ctx context.Context, a App) error {
	for {
		next, version, err := d.readTenure(ctx, a.ID.Name())
		if err == nil && (next == a.Tenure || next < a.Tenure && a.Tenure < endedElsewhere) {
			_, err = d.Put(ctx, tenureKeyPrefix+a.ID.Name(), strconv.AppendUint(nil, a.Tenure+1, 10), version)
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

func (d *Directory) readTenure(ctx context.Context, name string) (next, version uint64, _ error) {
	got, err := d.ask(ctx, request{Shard: ShardOfName(name), Get: new(tenureKeyPrefix + name)})
	if err == nil && len(got.Entries) > 0 {
		version = got.Entries[0].Version
		next, err = strconv.ParseUint(string(got.Entries[0].Value), 10, 64)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("read the tenure of %s: %w", name, err)
	}
	// A shard that was recovered may have forgotten tenures, so it goes on above them all.
	return max(next, group.SalvageFloor(max(got.Committed, d.Announced(ShardOfName(name)).Index))), version, nil
}
