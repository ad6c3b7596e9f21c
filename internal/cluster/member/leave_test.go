package member

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARetiredFirstNodeThatIsWipedFindsItsCluster(t *testing.T) {
	cfgs := configs(t, 3, 1)
	cfgs[0].Join = nil
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 3, 0)
	lists[0].Leave()
	stop(t, lists[0])
	requireAllSee(t, lists[1:], 2, 0)
	require.NoError(t, os.RemoveAll(cfgs[0].Dir))

	lists[0] = start(t, cfgs[0])[0]
	if lists[0].Founders() != nil { // the machine was too busy for a call within its grace
		requireStops(t, lists[0], ErrSecondCluster)
		stop(t, lists[0])
		lists[0] = start(t, cfgs[0])[0]
	}
	requireAllSee(t, lists, 3, 0)
}

func TestANodeRestartsAfterMostOfItsNeighboursWereDrainedAndSwitchedOff(t *testing.T) {
	cfgs := configs(t, 9, 2)
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 9, 0)
	for _, l := range lists[2:] {
		require.NoError(t, l.SetDraining(true))
	}
	require.Eventually(t, func() bool {
		return lists[0].Gossip.Digest() == lists[1].Gossip.Digest() && draining(lists[0]) == 7
	}, patience, time.Millisecond)
	stop(t, lists[2:]...)
	requireAllSee(t, lists[:2], 2, 7)
	stop(t, lists[0])
	start(t, cfgs[0])
}

func draining(l *List) (count int) {
	for _, n := range l.All() {
		if n.Draining {
			count++
		}
	}
	return count
}
