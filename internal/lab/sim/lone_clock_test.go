package sim_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/stack/uptime"
	"tidewell/internal/stack/verb"
)

func TestALoneReplicaAgesItsMarksOnlyByTimeThatItHasSeen(t *testing.T) {
	t.Parallel()
	var kept []bool
	out := scenario{run: func(t *testing.T, w *sim.World) int {
		l := newLifeCycleRun(t, w, 1)
		defer l.stop()
		home, jump := l.Node(1).Process(), time.Hour
		m := managerOf(home)
		_, err := verb.Deploy(home.Ctx, m, stackID, func(app.Release) (app.Release, error) {
			return app.Release{Idle: time.Second, History: 10 * time.Minute}, nil
		}, verb.DeployOptions{NoStart: true})
		mark := func(label string) {
			if err == nil {
				_, err = verb.Mark(home.Ctx, m, stackID, app.Marked, label)
			}
			state, _ := m.Peek(stackID)
			_, missing := state.History.Find(app.Moment{Label: "first"})
			kept = append(kept, missing == nil)
		}
		mark("first")
		mark("next")
		l.Sleep(jump) // the simulation has one clock, so the node is told that it was read just before
		m.UnseenTime = uptime.Open(filepath.Join(t.TempDir(), "uptime"), func() time.Time { return time.Now().Add(-jump) }).Unseen
		jump = 0
		mark("after the jump")
		l.Sleep(11 * time.Minute)
		if mark("after the period"); err != nil {
			l.Failf("mark: %v", err)
		}
		return 0
	}}.once(t, 1)
	require.Empty(t, out.failures)
	require.Equal(t, []bool{true, true, true, false}, kept)
}
