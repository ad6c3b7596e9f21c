package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAppThatAnswersNothingGetsATrickleAndLongPollsAreLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 50
		var m muteness
		taken := func(span time.Duration) (count int) {
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second / perSecond) {
				if m.send() == nil {
					count++
				}
			}
			return count
		}
		for range 10 {
			require.Equal(t, 55*perSecond, taken(55*time.Second))
			m.end(true)
		}
		taken(muteTime + time.Second)
		require.Equal(t, 600, taken(10*time.Minute))
		m.end(false)
		require.Equal(t, 1, taken(time.Second), "a client that leaves is no answer")
		m.end(true)
		require.Equal(t, perSecond, taken(time.Second))
	})
}
