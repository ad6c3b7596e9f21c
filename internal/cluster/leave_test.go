package cluster_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestADrainedNodeThatStopsAtOnceLeavesTheList(t *testing.T) {
	nodes := newNodes(t, 4)
	start(nodes...)
	eventually(t, func(c *assert.CollectT) { require.Equal(c, 4, nodes[0].Members.Count()) })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, nodes[0].Repair.Drain(ctx, nodes[0].id(), nil))
	nodes[0].stop()
	eventually(t, func(c *assert.CollectT) { require.Equal(c, 3, nodes[1].Members.Count()) })
}
