package line_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/line"
)

func TestAQueueThatItsClientsLeaveIsLimitedWhoeverHoldsItUp(t *testing.T) {
	const gap, work, patience = 20 * time.Millisecond, 50 * time.Millisecond, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // until the limit is forgotten
		var l line.Line
		for queue := work; queue < 3*patience; queue += work - gap {
			ticket, err := l.Join(line.Route{})
			require.NoError(t, err)
			if ticket.IsHeld() {
				ticket.Leave()
				return
			}
			took, end := queue, ticket.Answered
			if took > patience {
				took, end = patience, ticket.Abandoned
			}
			time.AfterFunc(took, func() { ticket.HeldUp(took / 2); end() })
			time.Sleep(gap)
		}
		t.Error("the app works only for clients who have left")
	})
}
