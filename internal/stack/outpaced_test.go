package stack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressTellsOneStalledDiskFromAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var alone, all progress
		for i := range uint64(8) {
			alone.sample(t.Context(), func() (uint64, uint64) { return 5, 6 + i })
			all.sample(t.Context(), func() (uint64, uint64) { return 5, 6 })
		}
		require.Equal(t, 7*sampleGap, alone.lag)
		require.True(t, alone.othersCommit())
		require.False(t, all.othersCommit())

		var throttled progress
		began := time.Now()
		throttled.sample(t.Context(), func() (uint64, uint64) {
			stored := 1 + uint64(time.Since(began)/(50*time.Millisecond))
			return stored, stored + 1
		})
		require.Equal(t, 50*time.Millisecond, throttled.lag)
		require.Equal(t, 10, throttled.turns)
	})
}
