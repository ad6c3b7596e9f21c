package host

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/pace"
)

func TestAWakeThatABusyNodeRefusesIsNotTheAppsFailure(t *testing.T) {
	t.Parallel()
	const total = 1 << 40
	var taken atomic.Int64
	s := puppetStack(t, Options{Pace: pace.New(pace.Options{FreeMemory: func() (_, _ int64) { return total - taken.Load(), total }})})
	s.eval("0")
	s.seal()
	taken.Store(total)
	s.restart()
	for range 2 {
		require.ErrorIs(t, s.Ensure(s.context(), app.Web), pace.ErrBusy)
		require.True(t, s.Part(app.Web).TurnedAway)
	}
	taken.Store(0)
	s.eval("0")
	require.False(t, s.Part(app.Web).TurnedAway)
}
