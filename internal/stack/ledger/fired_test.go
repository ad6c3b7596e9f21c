package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADueTimeThatWasForgottenIsNotCalledAgain(t *testing.T) {
	var s State
	minute := func(n int) time.Time { return time.Unix(1_800_000_000+60*int64(n), 0) }
	for n := range keptFires + 5 {
		require.False(t, s.MayHaveFired(minute(n), minute(n+10)), "a late call is made")
		s.FiredUnix = appendKeeping(s.FiredUnix, minute(n).Unix(), keptFires)
		for earlier := range n + 1 {
			require.True(t, s.MayHaveFired(minute(earlier), minute(n)))
		}
	}
	require.False(t, s.MayHaveFired(minute(-100), minute(-100)), "a clock that ran ahead has been put right")
}
