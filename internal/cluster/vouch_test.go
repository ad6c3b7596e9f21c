package cluster_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
)

func (n *node) switchOff() {
	n.stop()
	require.NoError(n.t, os.RemoveAll(n.cfg.MarksDir))
}

func TestARebootedNodeIsVouchedForOnceItHasStarted(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	nodes[0].switchOff()
	start(nodes[0])
	nodes[1].FinishVouching(t.Context())
	nodes[1].stop()
	nodes[2].write(a.ID, "after")
}

// Its disk may only be unmounted, with the one copy of a write.
func TestARebootedNodeWaitsForTheRemovalOfOneThatCameBackEmpty(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	a := deployOn("shop", nodes...)
	nodes[0].write(a.ID, "before")
	requireOnly(nodes, a)
	former := nodes[1].Members.Peers.Self()
	nodes[1].wipe()
	nodes[0].switchOff()
	start(nodes[:2]...)
	isAwaited := func() bool {
		awaited, _, _ := nodes[0].Groups.Awaited(t.Context(), directory.GroupID(a.ID))
		return slices.Contains(awaited, former)
	}
	require.Eventually(t, isAwaited, time.Minute, 100*time.Millisecond)
	time.Sleep(5 * time.Second) // for the news of its successor
	require.Eventually(t, isAwaited, time.Minute, 100*time.Millisecond)
	require.NoError(t, nodes[2].Members.Remove(former))
	nodes[2].requireHas(a.ID, "before")
}
