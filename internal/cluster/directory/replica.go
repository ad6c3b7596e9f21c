package directory

import (
	"context"

	"tidewell/internal/store/group"
)

// GetAt is one attempt at Get on one replica, for simulations. A missing key gives the zero Entry.
func GetAt(ctx context.Context, shard *group.Handle, key string) (Entry, error) {
	reply, err := answer(ctx, shard, request{Get: &key})
	if len(reply.Entries) == 0 {
		return Entry{}, err
	}
	return reply.Entries[0], err
}

// PutAt is one attempt at Put on one replica, for simulations. Repeats must have the same token.
func PutAt(ctx context.Context, shard *group.Handle, key string, value []byte, ifVersion, token uint64) error {
	reply, err := answer(ctx, shard, request{Change: &change{Key: key, Value: value, IfVersion: ifVersion, Token: token}})
	if err == nil && reply.Version == refused {
		return ErrConflict
	}
	return err
}
