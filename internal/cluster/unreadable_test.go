package cluster_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/repair"
	"tidewell/internal/store/group/disk"
)

type unreadableStacks struct{ disk.OS }

func (u unreadableStacks) Open(path string) (disk.File, error) {
	if strings.Contains(path, "/app-") {
		return nil, syscall.EMFILE
	}
	return u.OS.Open(path)
}

func TestADownNodeIsNotDrainedWhileAReplicaCannotBeRead(t *testing.T) {
	nodes := newNodes(t, 4)
	pinReplicas(nodes)
	start(nodes...)
	requireOnly(nodes, deployOn("shop", nodes[:3]...))
	nodes[0].stop()
	nodes[0].cfg.FS = unreadableStacks{}
	start(nodes[0])
	down := nodes[3].id()
	nodes[3].stop()
	nodes[0].awaitSilent(down)
	err := nodes[0].drain(down, nil)
	require.ErrorIs(t, err, repair.ErrStillNeeded)
	require.ErrorContains(t, err, "read replica")
}
