package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/lab/sim"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/room"
)

func TestAShortDiskDropsOnlyAutomaticPoints(t *testing.T) {
	t.Parallel()
	require.Equal(t, []app.Cause{app.Marked, app.BeforeRewind, app.AfterRewind}, pointsLeftWith(t, 32<<20))
}

func TestAShortDiskKeepsPointsThatHoldNextToNothing(t *testing.T) {
	t.Parallel()
	require.Equal(t, []app.Cause{app.AtSleep, app.Marked, app.BeforeRewind, app.AfterRewind}, pointsLeftWith(t, 100<<20))
}

func pointsLeftWith(t *testing.T, freeBytes int64) (left []app.Cause) {
	out := scenario{run: func(t *testing.T, w *sim.World) int {
		l := &pointsRun{plannedRun: &plannedRun{lifeCycleRun: newLifeCycleRun(t, w, 3)}}
		defer l.stop()
		home := caller{l.Node(1).Process(), w.Dice("home")}
		m := managerOf(home.Process)
		l.write(home)
		mark, markErr := verb.Mark(home.Ctx, m, stackID, app.Marked, "monday")
		l.write(home)
		rewound, err := verb.Rewind(home.Ctx, m, stackID, ledger.Rewind{To: mark.ID}, sameRelease)
		if err := errors.Join(markErr, err); err != nil {
			l.Failf("mark and rewind: %v", err)
		}
		l.diskFree[2].Store(freeBytes)
		l.diskFree[3].Store(freeBytes)
		l.write(home)
		if _, err := verb.Mark(home.Ctx, m, stackID, app.Marked, "tuesday"); !errors.Is(err, room.ErrShort) {
			l.Failf("a mark on a short disk gave %v", err)
		}
		if err := verb.Fill(home.Ctx, m, stackID, nil, app.Release{}, false, nil); !errors.Is(err, room.ErrShort) {
			l.Failf("a restore onto a short disk gave %v", err)
		}
		l.Sleep(time.Hour)
		state, _ := m.Peek(stackID)
		for _, p := range state.History.Points {
			left = append(left, p.Cause)
		}
		l.diskFree[2].Store(100 << 30)
		l.diskFree[3].Store(100 << 30)
		if _, err := verb.Rewind(home.Ctx, m, stackID, ledger.Rewind{To: rewound.Undo}, sameRelease); err != nil {
			l.Failf("undo the rewind: %v", err)
		}
		return 0
	}}.once(t, 1)
	require.Empty(t, out.failures)
	return left
}

func TestAShorterHistoryFreesMarksOnAShortDisk(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		m := managerOf(home)
		_, firstErr := verb.Mark(home.Ctx, m, stackID, app.Marked, "first")
		_, nextErr := verb.Mark(home.Ctx, m, stackID, app.Marked, "next")
		l.diskFree[2].Store(100 << 20)
		l.diskFree[3].Store(100 << 20)
		_, _ = verb.Mark(home.Ctx, m, stackID, app.Marked, "refused") // its seal drops the automatic points, which would take outlived ones along
		l.Sleep(2 * time.Minute)
		_, err := verb.Deploy(home.Ctx, m, stackID, func(release app.Release) (app.Release, error) {
			release.History = time.Minute
			return release, nil
		}, verb.DeployOptions{NoStart: true})
		state, _ := m.Peek(stackID)
		if err := errors.Join(firstErr, nextErr, err); err != nil || len(state.History.Points) != 1 {
			l.Failf("the points are %v, after the error %v", state.History.Points, err)
		}
	})
}

func TestOneShortDiskDropsNoPoint(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		m := managerOf(home)
		l.diskFree[1].Store(100 << 30)
		l.diskFree[3].Store(100 << 20) // and node 2 has yet to be heard from
		before, _ := m.Peek(stackID)
		_, err := verb.Mark(home.Ctx, m, stackID, app.Marked, "meanwhile")
		l.Sleep(time.Hour)
		if after, _ := m.Peek(stackID); err != nil || len(after.History.Points) <= len(before.History.Points) {
			l.Failf("the points went from %v to %v, after the error %v", before.History.Points, after.History.Points, err)
		}
	})
}
