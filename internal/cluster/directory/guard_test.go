package directory

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/statefile"
)

func TestAGuardOutlastsACopyAndARestartAndEndsWithItsKey(t *testing.T) {
	open := func(dir string) *store {
		machine, err := OpenShard(dir)
		require.NoError(t, err)
		return machine.(*store)
	}
	dir := t.TempDir()
	source, copied := open(t.TempDir()), open(dir)
	source.change(1, change{Key: "key", Level: format.Five, Guard: true})
	source.change(2, change{Key: "key", Value: []byte("a"), IfVersion: 1, Level: format.Five})
	_, data, err := source.Snapshot()
	require.NoError(t, err)
	require.NoError(t, copied.Restore(2, data.(snapshot)))
	require.NoError(t, copied.Checkpoint())
	require.ErrorIs(t, storeFormat.Load(copied.path, new(contents)), statefile.ErrOtherFormat, "an earlier release would drop the guard")

	s := open(dir)
	require.Equal(t, refused, s.change(3, change{Key: "key", Delete: true, IfVersion: 2}))
	require.Equal(t, refused, s.change(4, change{Key: "key", Value: []byte("b"), IfVersion: AnyVersion}))
	require.EqualValues(t, 5, s.change(5, change{Key: "key", Value: []byte("a"), IfVersion: 2}))
	require.EqualValues(t, 6, s.change(6, change{Key: "key", Delete: true, IfVersion: 5, Level: format.Five}))
	require.EqualValues(t, 7, s.change(7, change{Key: "key", Value: []byte("b")}))
	require.NoError(t, s.Checkpoint())
	require.NoError(t, storeFormat.Load(s.path, new(contents)))
}

func TestAWriteThatLostItsGuardOnTheWayDoesNotPassForGuarded(t *testing.T) {
	d, ctx := loneVoter(t, shardOf("key")), t.Context()
	peer.Handle(d.members.Peers, serveCall, func(ctx context.Context, from peer.ID, req request) (reply, error) {
		if c := req.Change; c != nil && c.IfVersion == Absent { // a copy that an earlier release has relayed comes first
			if _, err := d.server.serve(ctx, from, request{Shard: req.Shard, Change: &change{Key: c.Key, Token: c.Token}}); err != nil {
				return reply{}, err
			}
		}
		return d.server.serve(ctx, from, req)
	})
	require.ErrorIs(t, d.PutGuarded(ctx, "key", nil, Absent), ErrUnguarded)
	entry, err := d.Peek(ctx, "key")
	require.NoError(t, err)
	require.False(t, entry.Guarded)

	require.NoError(t, d.PutGuarded(ctx, "key", nil, entry.Version))
	entry, err = d.Peek(ctx, "key")
	require.NoError(t, err)
	require.True(t, entry.Guarded)
}
