package cluster_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/api"
	"tidewell/internal/front/token"
	"tidewell/internal/stack/archive"
)

func TestTheArchiveGoesOnWithoutAShardAndAfterItIsMadeAgain(t *testing.T) {
	nodes, ctx := newNodes(t, 6), t.Context()
	pinReplicas(nodes)
	start(nodes...)
	shard := directory.ShardOfKey("archive-lineage")
	lost, left := splitByShard(nodes, shard)
	via, gone := left[0], nodes[0].Directory.Voters(shard)
	tokens := token.Store{Directory: via.Directory}
	lineage, err := archive.OwnLineage(ctx, via.Directory)
	require.NoError(t, err)
	stuckApp := "shop"
	for i := 0; directory.ShardOfName(stuckApp) != shard; i++ {
		stuckApp = fmt.Sprint("shop", i)
	}
	var names []string
	for i := 0; len(names) < 2; i++ {
		require.Less(t, i, 1000)
		if there, _ := splitByShard(left, directory.ShardOfKey(fmt.Sprint(directory.TokenKeyPrefix, "ci", i))); len(there) >= 2 {
			names = append(names, fmt.Sprint("ci", i))
			_, err := tokens.Create(ctx, token.Grant{Name: fmt.Sprint("ci", i), Apps: []string{stuckApp}})
			require.NoError(t, err)
		}
	}
	before, _, err := api.ReadRoster(ctx, via.Directory)
	require.NoError(t, err)
	requireStored(nodes)
	for _, n := range lost {
		n.stop()
	}
	require.NoError(t, via.Members.Remove(gone...))
	keepsLineage := func(t *testing.T, patience time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		now, err := archive.OwnLineage(ctx, via.Directory)
		require.NoError(t, err)
		require.Equal(t, lineage, now)
	}

	t.Run("the lineage without its shard", func(t *testing.T) { keepsLineage(t, time.Second) })
	t.Run("a revocation in another shard", func(t *testing.T) {
		eventually(t, func(c *assert.CollectT) { require.NoError(c, tokens.Revoke(ctx, names[0])) })
		after, retired, err := api.ReadRoster(ctx, via.Directory)
		require.NoError(t, err)
		kept, err := token.Lost(before.Tokens, after.Tokens, retired)
		require.NoError(t, err)
		require.NotContains(t, kept, names[0])
		require.Contains(t, kept, names[1])
		require.True(t, after.Unread.Has(directory.TokenKeyPrefix+names[1]) && after.Unread.Has(directory.AppKey(stuckApp)))
	})
	t.Run("the lineage in a new shard", func(t *testing.T) {
		eventually(t, func(c *assert.CollectT) {
			all, _, err := via.Repair.FindStranded(ctx)
			require.NoError(c, err)
			for _, s := range all {
				if s.Group == shard.Group() {
					require.NoError(c, via.recover(s))
				}
			}
			_, err = via.Directory.Lookup(ctx, stuckApp)
			require.ErrorIs(c, err, directory.ErrNotFound)
		})
		keepsLineage(t, time.Minute)
	})
}
