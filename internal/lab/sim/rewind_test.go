package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/verb"
)

func TestARewindWhoseCallerHasLeftNeverHappens(t *testing.T) {
	t.Parallel()
	out := scenario{run: func(t *testing.T, w *sim.World) int {
		l := newLifeCycleRun(t, w, 3)
		defer l.stop()
		home := l.Node(1).Process()
		m := managerOf(home)
		mark, err := verb.Mark(home.Ctx, m, stackID, app.Marked, "monday")
		require.NoError(t, err)
		request, err := m.Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.DB})
		require.NoError(t, err)
		ctx, leave := context.WithCancel(home.Ctx)
		time.AfterFunc(2*time.Second, leave)
		_, err = verb.Rewind(ctx, m, stackID, ledger.Rewind{To: mark.ID}, sameRelease)
		request.Done()
		l.Sleep(time.Hour)
		state, _ := m.Peek(stackID)
		if release, _ := state.Release(); err == nil || release.Version != mark.Version || state.Open {
			l.Failf("the rewind gave %v, and left v%d, open: %v", err, release.Version, state.Open)
		}
		return 0
	}}.once(t, 1)
	require.Empty(t, out.failures)
}
