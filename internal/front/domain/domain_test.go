package domain

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/route"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/store/group"
)

// A shard that is recovered from a copy which had missed the guard has just such an entry.
func TestADomainWithoutAGuardGivesNoHint(t *testing.T) {
	const host, shop = "shop.example", app.ID("shop.1")
	c, err := cluster.Start(t.Context(), cluster.Config{
		Dir: t.TempDir(), MarksDir: t.TempDir(), Key: peertest.Key, PeerAddr: peertest.ReserveAddr(t), Logger: slog.New(slog.DiscardHandler),
		OpenMachine: func(app.ID, string) (group.Machine, error) { return nil, errors.New("this cluster has no stacks") },
	})
	require.NoError(t, err)
	defer c.Close()
	k := &Keeper{cluster: c}
	require.EventuallyWithT(t, func(try *assert.CollectT) {
		_, err := c.Directory.Put(t.Context(), route.DomainKey(host), []byte(shop), directory.AnyVersion)
		require.NoError(try, err)
	}, time.Minute, 20*time.Millisecond)
	_, err = k.Hint(t.Context(), host)
	require.ErrorIs(t, err, directory.ErrUnguarded)

	require.NoError(t, c.Directory.PutGuarded(t.Context(), route.DomainKey(host), []byte(shop), directory.AnyVersion))
	hinted, err := k.Hint(t.Context(), host)
	require.NoError(t, err)
	require.Equal(t, shop, hinted)
}
