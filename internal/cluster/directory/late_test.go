package directory

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

func loneVoter(t *testing.T, shard Shard) *Directory {
	d := lone(t, nil)
	self := d.members.Self().ID
	groups, err := group.NewHost(group.Options{
		Dir: t.TempDir(), Self: self, Transport: struct{ group.Transport }{}, // a lone voter sends nothing
		Open: func(_ group.ID, dir string) (group.Machine, error) { return OpenShard(dir) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { d.Close(); assert.NoError(t, groups.Close()) })
	require.NoError(t, groups.Create(t.Context(), shard.Group(), []peer.ID{self}))
	d.server.groups = groups
	return d
}

func TestALateCopyOfAWriteDoesNotBringItsKeyBack(t *testing.T) {
	shard := shardOf("key")
	d, ctx := loneVoter(t, shard), t.Context()
	self := d.members.Self().ID
	var first atomic.Pointer[request]
	peer.Handle(d.members.Peers, serveCall, func(ctx context.Context, from peer.ID, req request) (reply, error) {
		if req.Change != nil {
			first.CompareAndSwap(nil, &req)
		}
		return d.server.serve(ctx, from, req)
	})

	version, err := d.Put(ctx, "key", nil, Absent)
	require.NoError(t, err)
	require.NoError(t, d.Delete(ctx, "key", version))
	var others errgroup.Group
	for i := range uint64(rememberedChanges) {
		others.Go(func() error {
			_, err := d.server.serve(ctx, self, request{Shard: shard, Change: &change{Key: fmt.Sprint(i), Token: i}})
			return err
		})
	}
	require.NoError(t, others.Wait())
	_, err = d.server.serve(ctx, self, *first.Load())
	require.NoError(t, err)
	_, err = d.Get(ctx, "key")
	require.ErrorIs(t, err, ErrNotFound)
}

func TestASalvagedShardKeepsNoToken(t *testing.T) {
	machine, err := OpenShard(t.TempDir())
	require.NoError(t, err)
	s := machine.(*store)
	for i, key := range []string{"app/shop", TokenKeyPrefix + "ci"} {
		s.change(uint64(i+1), change{Key: key})
	}
	machine.(group.Salvager).Salvage(100)
	require.Equal(t, []Entry{{Key: "app/shop", Version: 1}}, s.Entries)
}
