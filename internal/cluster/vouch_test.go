package cluster_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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

func TestARebootedNodeDoesNotWaitForOneThatCameBackEmpty(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	a := deployOn("shop", nodes...)
	nodes[0].write(a.ID, "before")
	requireOnly(nodes, a)
	nodes[1].wipe()
	nodes[0].switchOff()
	start(nodes[:2]...)
	nodes[2].requireHas(a.ID, "before")
}
