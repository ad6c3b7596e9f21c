package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/gossip"
	"tidewell/internal/peer"
)

func TestRetiredNodesLeaveTheListForGood(t *testing.T) {
	cfgs := configs(t, 4, 3)
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 4, 0)
	gone := lists[3].selfID
	require.NoError(t, lists[3].Close())
	require.NoError(t, lists[2].Close()) // it keeps the record from before
	requireAllSee(t, lists[:2], 2, 2)

	// As an earlier version left it, without a day.
	r, _ := lists[0].record(gone)
	r.Health = Retired
	lists[0].Gossip.Publish(r.entry())
	lists[0].forgetRetired()
	r, listed := lists[0].record(gone)
	require.True(t, listed)
	require.InDelta(t, today(), r.RetiredDay, 1)

	lists[2] = start(t, cfgs[2])[0]
	requireAllSee(t, lists[:3], 3, 0)
	r.incarnation, r.RetiredDay = r.incarnation+1, r.RetiredDay-retiredDays-1
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		for _, l := range lists[:3] {
			l.Gossip.Merge([]gossip.Entry{r.entry()}) // the days pass
		}
		for _, l := range lists[:3] {
			require.Empty(c, l.Named("n3"))
			require.Len(c, l.Gossip.All(), 3)
			require.Equal(c, lists[0].Gossip.Digest(), l.Gossip.Digest())
		}
	}, patience, 20*time.Millisecond)

	lists[3] = start(t, cfgs[3])[0]
	require.Equal(t, gone, lists[3].selfID, "a node that was only retired may return")
	requireAllSee(t, lists, 4, 0)
}

func TestRemovedNodesThatVouchForEachOtherStillLoseTheirDisks(t *testing.T) {
	cfgs := configs(t, 3, 3)
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 3, 0)
	for _, l := range lists[1:] {
		require.NoError(t, l.Close())
		require.NoError(t, lists[0].Remove(l.selfID))
	}
	requireAllSee(t, lists[:1], 1, 0)
	require.NoError(t, lists[0].Close())
	again := start(t, cfgs[0])
	again = append(again, start(t, cfgs[1:]...)...)
	requireAllSee(t, again, 3, 0)
	for i := 1; i < 3; i++ {
		require.NotEqual(t, lists[i].selfID, again[i].selfID)
		require.DirExists(t, discardedDir(cfgs[i].GuardedDir))
	}
}

func TestEveryNodeKnowsOfARemovalWhenItReturns(t *testing.T) {
	cfgs := configs(t, 3, 3)
	for i := range cfgs {
		cfgs[i].ProbeGap = 3 * time.Second
	}
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 3, 0)
	for range 3 { // gossip holds all but the first back
		gone := peer.NewID()
		require.NoError(t, lists[0].RemoveEverywhere(t.Context(), gone))
		for _, l := range lists {
			require.True(t, l.Removed(gone))
		}
	}
}

func FuzzApplyRemoval(f *testing.F) {
	const self, other = 1, 2
	f.Add([]byte{self})
	f.Add([]byte{other})
	f.Fuzz(func(t *testing.T, value []byte) {
		l := &List{view: newView(self)}
		l.ctx, l.cancel = context.WithCancelCause(t.Context())
		l.apply(record{Node: Node{ID: other, Name: "n"}}.entry())
		l.applyRemoval(gossip.Entry{Value: value})
		require.Equal(t, l.Removed(self), l.ctx.Err() != nil)
		n, _ := l.Get(other)
		require.Equal(t, l.Removed(other), n.ID != other || n.Health == Retired)
	})
}

// They would be a quorum of a stack that has been recovered without them.
func TestTwoRemovedNodesOfFiveDoNotStartOnEachOthersWord(t *testing.T) {
	cfgs := configs(t, 5, 3)
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 5, 0)
	stop(t, lists[:2]...)
	require.NoError(t, lists[2].Remove(lists[0].selfID, lists[1].selfID))
	stop(t, lists[2:]...)
	startInBackground(t, cfgs[0])
	_, err := tryStart(t, cfgs[1], 3*time.Second)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
