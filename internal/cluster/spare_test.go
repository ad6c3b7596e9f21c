package cluster_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

func TestANodeCanBeSparedOnlyWhileTheOthersCouldStandIn(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	requireOnly(nodes, deployOn("shop", nodes...))
	n := nodes[0]
	awaitSpared := func() {
		eventually(t, func(c *assert.CollectT) { require.Empty(c, n.Obstacles(t.Context(), []peer.ID{n.id()})) })
	}
	awaitSpared()
	require.Contains(t, n.Obstacles(t.Context(), []peer.ID{n.id(), nodes[1].id()}), "shop: 2 of its 3 replicas would be away at once")
	nodes[2].stop()
	require.Len(t, n.Obstacles(t.Context(), []peer.ID{n.id()}), n.Groups.Count(), "before gossip knows")
	start(nodes[2])
	awaitSpared()
}

func TestANodeIsNotSparedBesideADiskThatHasOnlyJustFilled(t *testing.T) {
	nodes := newNodes(t, 3)
	for _, n := range nodes {
		n.cfg.ProbeGap = 3 * time.Second
	}
	nodes[2].useDiskOf("320m")
	start(nodes...)
	requireOnly(nodes, deployOn("shop", nodes...))
	n := nodes[0]
	eventually(t, func(c *assert.CollectT) { require.Empty(c, n.Obstacles(t.Context(), []peer.ID{n.id()})) })
	require.NoError(t, os.WriteFile(filepath.Join(nodes[2].cfg.Dir, "filler"), make([]byte, 80<<20), 0o600))
	require.Contains(t, n.Obstacles(t.Context(), []peer.ID{n.id()}), "shop: n2 is short of disk")
}
