//go:build long

package cluster_test

import "testing"

func TestAnotherReplicaGoesIfAStackStaysInUseOnTheNodeThatWasToLeave(t *testing.T) {
	nodes := newNodes(t, 4)
	keepInUse(nodes)
	start(nodes...)
	shop := deployOn("shop", nodes...)
	awaitThreeVotersAgain(t, nodes[0], shop.ID, 5*patience)
	requireOnly(nodes, shop)
}
