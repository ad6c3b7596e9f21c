package directory

import (
	"context"
	"errors"

	"tidewell/internal/cluster/gossip"
)

const constantKeyPrefix = "constant/"

// Constant returns the value of a key that only its first caller sets. Gossip keeps a copy, so it outlasts its shard.
func (d *Directory) Constant(ctx context.Context, key string, first []byte) ([]byte, error) {
	isKnown := false
	for _, row := range d.members.Gossip.All() {
		if row.Key == constantKeyPrefix+key {
			first, isKnown = row.Value, true
		}
	}
	entry, err := d.Get(ctx, key)
	if errors.Is(err, ErrNotFound) {
		_, _ = d.Put(ctx, key, first, Absent) // the next read tells who has won
		entry, err = d.Get(ctx, key)
	}
	if err == nil {
		d.members.Gossip.Publish(gossip.Entry{Key: constantKeyPrefix + key, Version: entry.Version, Value: entry.Value})
	} else if isKnown {
		return first, nil
	}
	return entry.Value, err
}
