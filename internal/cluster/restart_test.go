package cluster_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartsKeepIdentityAndData(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	apps := deploySome(nodes[0], 1)
	requireOnly(nodes, apps...) // a stack is made once a quorum has it
	id := nodes[1].id()
	for _, n := range nodes {
		n.stop()
	}
	require.ErrorIs(t, nodes[1].tryStart(300*time.Millisecond), context.DeadlineExceeded, "alone, nobody can vouch for its disk")

	start(nodes[1:]...)
	require.Equal(t, id, nodes[1].id())
	nodes[1].requireHas(apps[0].ID, "app-0")
	start(nodes[0])
	requireOnly(nodes, apps...)
}

func TestWipedAndRolledBackDisksRejoinAsNewNodes(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	apps := deploySome(nodes[0], 1)
	n, id := nodes[0], nodes[0].id()

	n.stop()
	older := nodes[0].cfg.Dir + ".older"
	require.NoError(t, os.CopyFS(older, os.DirFS(n.cfg.Dir)))
	start(n)
	require.Equal(t, id, n.id())
	n.write(apps[0].ID, "newer")
	n.wipe()
	require.NoError(t, os.Rename(older, n.cfg.Dir))
	start(n)
	require.NotEqual(t, id, n.id())
	requireOnly(nodes, apps...)
	n.requireHas(apps[0].ID, "newer")

	for _, n := range nodes {
		n.stop()
	}
	n.wipe()
	require.ErrorIs(t, n.tryStart(1500*time.Millisecond), context.DeadlineExceeded, "it must not found a second cluster")
	start(nodes...)
	requireOnly(nodes, apps...)
	n.requireHas(apps[0].ID, "newer")
}
