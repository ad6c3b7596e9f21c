package pace

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWakeDelayFollowsTheQueueAndTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		idle := s.WakeDelay()
		require.Less(t, idle, 100*time.Millisecond)

		finish := make(chan struct{})
		for i := range 40 {
			go func() {
				release := admit(t, s, strconv.Itoa(i))
				<-finish
				release()
			}()
		}
		synctest.Wait()
		require.Greater(t, s.WakeDelay(), idle+300*time.Millisecond)
		close(finish)
		synctest.Wait()
		require.Equal(t, idle, s.WakeDelay())

		done, err := s.IO(t.Context(), WorkingSet, "hung", megabyte)
		require.NoError(t, err)
		defer done()
		time.Sleep(time.Second)
		require.Greater(t, s.WakeDelay(), time.Second)
	})
}
