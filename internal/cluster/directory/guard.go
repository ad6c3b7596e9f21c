package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"tidewell/internal/format"
	"tidewell/internal/store/statefile"
)

// A guarded key can be deleted, or given another value, only by a node of level 5. The guard lasts until the key is deleted.
// An earlier release cannot pass it as a replica either: it stops at the record that sets one, and refuses a copy that has any.
const (
	guardedStoreFormat statefile.Format = "tidewell directory shard 2"
	guardingFormat     statefile.Format = "dir 2"
)

// ErrUnguarded means that an earlier release could still change the entry.
var ErrUnguarded = errors.New("directory entry has no guard")

// PutGuarded is Put, and guards the key. It stops the shard's replicas that run an earlier release, so call it only once none is listed.
func (d *Directory) PutGuarded(ctx context.Context, key string, value []byte, ifVersion uint64) error {
	reply, err := d.write(ctx, change{Key: key, Value: value, IfVersion: ifVersion, Guard: true})
	if err == nil && !reply.Guarded { // an earlier release has passed it on, without the fields that it does not know
		return fmt.Errorf("write %q: %w", key, ErrUnguarded)
	}
	return err
}

func (c change) passesGuard(present []byte) bool {
	return c.Level >= format.Five || !c.Delete && bytes.Equal(c.Value, present)
}

func (c change) format() statefile.Format {
	if c.Guard {
		return guardingFormat
	}
	return changeFormat
}

func (c contents) format() statefile.Format {
	if len(c.Guarded) > 0 {
		return guardedStoreFormat
	}
	return storeFormat
}

// decodeEither reads data of the plain format, or of the one with guards.
func decodeEither(plain, guarded statefile.Format, data []byte, value any) error {
	err := plain.Decode(bytes.NewReader(data), value)
	if errors.Is(err, statefile.ErrOtherFormat) {
		return guarded.Decode(bytes.NewReader(data), value)
	}
	return err
}
