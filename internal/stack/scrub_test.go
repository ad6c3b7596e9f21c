package stack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachReplicaIsScrubbedOnceAWeek(t *testing.T) {
	times, start := 0, time.Now()
	for hour := range 2 * scrubHours {
		if isScrubbedIn(start.Add(time.Duration(hour)*time.Hour), "shop.1", 7) {
			times++
		}
	}
	require.Equal(t, 2, times)
}
