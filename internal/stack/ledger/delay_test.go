package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySlowCommitsCountAsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tenure Tenure
		for range 1000 {
			tenure.delays.next(true)
			time.Sleep(stalledCommit / 10)
		}
		require.Zero(t, tenure.Stalled(), "the log is only busy")
		tenure.delays.next(true)
		time.Sleep(time.Second)
		require.Equal(t, time.Second, tenure.Stalled())
		tenure.delays.next(false)
		time.Sleep(time.Hour)
		require.Equal(t, time.Second, tenure.Stalled())
	})
}
