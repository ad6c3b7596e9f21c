package giveway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStackWhoseWritesAreRefusedRestsOnlyAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rests
		require.True(t, r.begin("shop.1", false))
		time.Sleep(2 * moveTimeout)
		require.False(t, r.begin("shop.1", true), "it is leaving")
		r.end("shop.1", leaveMemory)
		require.False(t, r.begin("shop.1", true))
		time.Sleep(moveTimeout)
		require.False(t, r.begin("shop.1", false), "it can still write")
		require.True(t, r.begin("shop.1", true))
		time.Sleep(leaveMemory)
		require.False(t, r.begin("shop.1", true), "the end of the first rest frees no second move")
		r.end("shop.1", leaveMemory)
		time.Sleep(leaveMemory + 1)
		require.True(t, r.begin("shop.1", false))
	})
}
