package cluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
)

func TestAFolderThatIsLostWhileItsNodeIsDownHeals(t *testing.T) {
	nodes := newNodes(t, 7)
	pinReplicas(nodes)
	start(nodes...)
	loser, strangers := nodes[0], slices.Clone(nodes[1:])
	for shard := range directory.Shard(directory.Shards) {
		if holders, _ := splitByShard(nodes, shard); slices.Contains(holders, loser) {
			strangers = slices.DeleteFunc(strangers, func(n *node) bool { return slices.Contains(holders, n) })
		}
	}
	a := deployOn("shop", loser, strangers[0], strangers[1])
	id := directory.GroupID(a.ID)
	requireOnly(nodes, a)
	eventually(t, func(c *assert.CollectT) {
		for _, n := range strangers[:2] {
			require.Zero(c, n.Groups.Stats().Unsettled)
		}
	})
	loser.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(loser.cfg.Dir, "groups", string(id))))
	start(loser)
	eventually(t, func(c *assert.CollectT) { require.True(c, loser.Groups.Holds(id)) })
}
