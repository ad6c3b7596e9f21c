package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

// slowAmong has each node probe those after it, and returns who then calls itself slow.
func slowAmong(nodes []trips, trip func(a, b int) time.Duration) (slow []int) {
	var ids []peer.ID
	for i := range nodes {
		ids = append(ids, peer.ID(i))
	}
	for range 5 {
		slow = nil
		for a := range nodes {
			for b := a + 1; b < len(nodes); b++ {
				nodes[b].note(ids[a], nodes[a].tell(ids[b]), 0)
				nodes[a].note(ids[b], nodes[b].tell(ids[a]), trip(a, b))
			}
		}
		for i := range nodes {
			if nodes[i].judge(ids, false) {
				slow = append(slow, i)
			}
		}
	}
	return slow
}

func TestOnlyANodeThatIsFurtherAwayThanTheRestIsSlow(t *testing.T) {
	for _, count := range []int{3, 9} {
		nodes, last := make([]trips, count), count-1
		require.Equal(t, []int{last}, slowAmong(nodes, func(_, b int) time.Duration {
			if b == last {
				return 400 * time.Millisecond
			}
			return time.Millisecond
		}), "it has sent no probe itself")
		require.Empty(t, slowAmong(nodes, func(int, int) time.Duration { return time.Millisecond }), "it is well again")
		require.Empty(t, slowAmong(nodes, func(int, int) time.Duration { return 200 * time.Millisecond }), "all are far apart")
	}
}

func TestAVerdictIsAnnouncedOnlyOnceItHasHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node trips
		for second := range 100 {
			require.False(t, node.settle(false, second%10 != 0, 15*time.Second))
			time.Sleep(time.Second)
		}
		time.Sleep(5 * time.Second)
		require.True(t, node.settle(false, true, 15*time.Second))
		require.True(t, node.settle(true, false, 15*time.Second))
	})
}
