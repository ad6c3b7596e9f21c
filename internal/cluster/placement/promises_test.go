package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer"
)

func TestATakerCountsWhatItHasPromised(t *testing.T) {
	arrived, now := map[app.ID]Weight{}, time.Now()
	self, spareBytes, w := loaded(9, 100, 10<<30, 0), int64(diskBytes), Weight{Bytes: 10 << 30}
	p := Promises{Arrived: func(id app.ID) (Weight, bool) { w, isHeld := arrived[id]; return w, isHeld }}
	accepts := func(from peer.ID) bool {
		giver := loaded(from, 100, 45<<30, 0)
		return p.Accept(giver, self, spareBytes, Offer{app.ID(fmt.Sprint(uint64(from))), w, giver.Load}, now)
	}
	require.True(t, accepts(1))
	require.True(t, accepts(1), "a giver's offer replaces its last")
	arrived["1"], self = w, loaded(9, 101, 20<<30, 0)
	require.True(t, accepts(2), "what has arrived counts once")
	require.False(t, accepts(3), "it would end up fuller than the giver")
	p.End(2)
	require.True(t, accepts(3))
	require.False(t, accepts(4))
	now = now.Add(promiseLife + time.Second)
	require.True(t, accepts(4))

	self, spareBytes = loaded(9, 100, 0, 0), 15<<30
	require.False(t, accepts(5), "there is room for one")
	p.End(4)
	require.True(t, accepts(5))
}
