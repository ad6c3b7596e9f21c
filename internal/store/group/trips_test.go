package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

func TestSlowAnswersBringFewMoreMessages(t *testing.T) {
	t.Parallel()
	messages := func(delay time.Duration) (count int64) {
		inCluster(t, 3, func(c *cluster) {
			c.delay.Store(int64(delay))
			c.create(1, 2, 3)
			for i := range 60 {
				c.write(peer.ID(1+i%3), i, 1)
			}
			count = c.messages.Load()
			c.delay.Store(0)
			time.Sleep(time.Minute)
		})
		return count
	}
	quick, slow := messages(time.Millisecond), messages(400*time.Millisecond)
	require.Less(t, slow, 2*quick)
}
