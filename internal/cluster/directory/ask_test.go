package directory

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/store/group"
)

// lone returns the directory of a cluster of one, whose only shard replica is served by serve.
func lone(t *testing.T, serve func(context.Context) error) *Directory {
	dir := t.TempDir()
	list, err := member.Start(t.Context(), member.Config{
		Dir: dir, GuardedDir: filepath.Join(dir, "groups"), Key: peertest.Key, PeerAddr: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = list.Close() })
	list.Peers.SetReady()
	d := New(list, nil)
	peer.Handle(list.Peers, serveCall, func(ctx context.Context, _ peer.ID, _ request) (reply, error) { return reply{}, serve(ctx) })
	d.Announce(shardOf("key"), group.Members{Voters: []peer.ID{list.Self().ID}})
	return d
}

func TestASlowShardIsToldFromOneThatFails(t *testing.T) {
	for name, slow := range map[string]bool{"slow": true, "failing": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := lone(t, func(ctx context.Context) error {
				if slow {
					<-ctx.Done()
				}
				return group.ErrUnknown
			}).Get(t.Context(), "key")
			require.ErrorIs(t, err, ErrUnavailable)
			require.Equal(t, slow, errors.Is(err, ErrSlow))
		})
	}
}
