package stack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStackMovesOnlyWhenStayingCostsMore(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		snapshot
		toBeat time.Duration
	}{
		"a quick home wakes it":                   {snapshot{phase: asleep, delay: 60 * ms, waited: 0, waiting: 1}, 0},
		"a busy home offers it":                   {snapshot{phase: asleep, delay: 200 * ms, waited: 0, waiting: 1}, 100 * ms},
		"a claim gets a moment":                   {snapshot{phase: claiming, delay: 2000 * ms, waited: 100 * ms, waiting: 1}, 0},
		"a claim on a slow disk is given up":      {snapshot{phase: claiming, delay: 2000 * ms, waited: 200 * ms, waiting: 1}, 500 * ms},
		"a claim that waits for others is not":    {snapshot{phase: claiming, delay: 20 * ms, waited: 2000 * ms, waiting: 1}, 0},
		"a large copy from a good disk is waited": {snapshot{phase: sealing, delay: 50 * ms, waited: 9000 * ms, waiting: 50}, 0},
		"one from a slow disk is not":             {snapshot{phase: sealing, delay: 1000 * ms, waited: 2000 * ms, waiting: 1}, 250 * ms},
		"a hitch costs no cache":                  {snapshot{phase: serving, stalled: 3000 * ms, waited: 3000 * ms, waiting: 50}, 0},
		"a migration finishes on a slow disk":     {snapshot{phase: serving, delay: 400 * ms, lag: 100 * ms, waited: time.Hour, waiting: 1}, 0},
		"a crowd leaves it":                       {snapshot{phase: serving, delay: 400 * ms, waited: 4000 * ms, waiting: 16}, 100 * ms},
		"a crowd stays on a good disk":            {snapshot{phase: serving, delay: 50 * ms, lag: 8 * ms, waited: time.Hour, waiting: 1000}, 0},
		"a crowd leaves a log that lags":          {snapshot{phase: serving, lag: 45 * ms, waited: 4000 * ms, waiting: 16}, anyDelay},
		"one request leaves a disk that hangs":    {snapshot{phase: serving, stalled: 4000 * ms, waited: 4000 * ms, waiting: 1}, 1000 * ms},
		"refusals count as a crowd":               {snapshot{phase: serving, delay: 400 * ms, waited: 4000 * ms, waiting: 2, refused: true}, 100 * ms},
		"a starved node's lag is not its disk's":  {snapshot{phase: serving, lag: 1000 * ms, starved: 200 * ms, waited: time.Hour, waiting: 16}, 0},
		"unless the disk hangs":                   {snapshot{phase: serving, lag: 4000 * ms, starved: 200 * ms, waited: 4000 * ms, waiting: 1}, anyDelay},
		"the next crowd needs less proof":         {snapshot{phase: serving, delay: 400 * ms, waited: 1000 * ms, waiting: 16, knownSlow: true}, 100 * ms},
	} {
		require.Equal(t, c.toBeat, decide(c.snapshot), name)
	}
}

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
	})
}
