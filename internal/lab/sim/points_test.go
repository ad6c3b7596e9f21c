package sim_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/lab/chaos/check"
	record "tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/verb"
)

// TestPoints marks and rewinds a stack that is written to, while replicas move, fail and are rebuilt. The checker of real runs judges it.
func TestPoints(t *testing.T) {
	scenario{seeds: slowSeeds, run: func(t *testing.T, w *sim.World) int {
		l := &pointsRun{plannedRun: &plannedRun{lifeCycleRun: newLifeCycleRun(t, w, 4)}}
		defer l.stop()
		for i := range 2 {
			l.client(fmt.Sprint("database", i), func(p caller) { l.write(p) })
		}
		l.client("rewinder", func(p caller) { l.markOrRewind(p) })
		l.sometimes("mover", 10*time.Second, l.move)
		l.Torment(2*stormTime, l.id)
		l.settle(l.write)
		for range 6 { // these reach what the storm has left
			l.eventually("no mark or rewind succeeds after healing", l.markOrRewind)
		}
		for _, verdict := range check.Run(&l.record).Verdicts {
			if verdict.Promise == check.Points && len(verdict.Violations) > 0 {
				l.Failf("%s", verdict.Violations[0])
			}
		}
		l.expectDormancy()
		return l.written
	}}.check(t)
}

type pointsRun struct {
	*plannedRun
	points  []uint64
	unsure  uint64 // the point of a rewind that has failed
	stepsMu sync.Mutex
	record  record.Run
	written int
}

func (l *pointsRun) step(step *record.Step, do func() bool) bool {
	step.Start = record.Time(time.Now().UnixNano())
	if !do() {
		step.Error = "failed"
	}
	step.End = record.Time(time.Now().UnixNano())
	l.stepsMu.Lock()
	defer l.stepsMu.Unlock()
	if l.record.Steps = append(l.record.Steps, step); step.Write.ID != 0 && step.Error == "" {
		l.written++
	}
	return step.Error == ""
}

func (l *pointsRun) write(entry caller) bool {
	item := l.newItem()
	return l.step(&record.Step{Write: witness.Request{ID: int64(item)}}, func() bool {
		return l.request(entry, app.DB, func(p *part) error { return p.addRow(item) })
	})
}

func (l *pointsRun) markOrRewind(p caller) (done bool) {
	step := &record.Step{To: l.unsure}
	if step.To == 0 && len(l.points) > 0 && p.Chance(0.5) {
		step.To = sim.Pick(p.Dice, l.points[max(0, len(l.points)-12):])
	}
	l.step(step, func() bool {
		l.atHome(p, "mark or rewind", time.Minute, func(ctx context.Context, home *sim.Process) (err error) {
			var made ledger.Point
			var rewound verb.Rewound
			if step.To == 0 {
				made, err = verb.Mark(ctx, managerOf(home), stackID, app.Marked, "label")
			} else if rewound, err = verb.Rewind(ctx, managerOf(home), stackID, ledger.Rewind{To: step.To}, sameRelease); l.unsure == 0 {
				made.ID = rewound.Undo
			}
			step.Made, done = made.ID, err == nil
			return err
		})
		return done
	})
	if l.unsure = 0; !done {
		l.unsure = step.To
	} else if step.Made != 0 {
		l.points = append(l.points, step.Made)
	}
	return (step.To == 0 || l.look(p)) && done
}

func sameRelease(current app.Release, _ int) (app.Release, error) { return current, nil }

func (l *pointsRun) look(entry caller) bool {
	seen := &record.Seen{}
	identify := func(name app.Part) (got memory, ok bool) {
		ok = l.request(entry, name, func(p *part) error {
			p.instance.mu.Lock()
			defer p.instance.mu.Unlock()
			if p.value == 0 {
				p.value = l.newItem()
			}
			got = p.memory
			return nil
		})
		return got, ok
	}
	return l.step(&record.Step{Seen: seen}, func() bool {
		cache, cacheAnswered := identify(app.Cache)
		db, dbAnswered := identify(app.DB)
		seen.Filling, seen.Boot = int64(cache.value), uint32(db.value)
		for _, item := range db.rows {
			seen.Rows = append(seen.Rows, witness.Row{ID: int64(item)})
		}
		return cacheAnswered && dbAnswered
	})
}

func TestPointsFollowWritesAndSleepsAndExpireWithoutAWake(t *testing.T) {
	t.Parallel()
	var causes [][]app.Cause
	out := scenario{run: func(t *testing.T, w *sim.World) int {
		l := &pointsRun{plannedRun: &plannedRun{lifeCycleRun: newLifeCycleRun(t, w, 3)}}
		defer l.stop()
		home := caller{l.Node(1).Process(), w.Dice("home")}
		after := func(d time.Duration) {
			l.Sleep(d)
			state, _ := managerOf(l.Node(3).Process()).Peek(stackID)
			causes = append(causes, nil)
			for _, p := range state.History.Points {
				causes[len(causes)-1] = append(causes[len(causes)-1], p.Cause)
			}
		}
		release := func(app.Release) (app.Release, error) {
			return app.Release{Idle: 5 * time.Minute, History: time.Hour}, nil
		}
		if _, err := verb.Deploy(home.Ctx, managerOf(home.Process), stackID, release, verb.DeployOptions{}); err != nil || !l.write(home) {
			l.Failf("deploy and write: %v", err)
		}
		after(59 * time.Second)
		after(2 * time.Second)
		after(time.Hour / 2)
		ran := len(l.images.ran)
		if after(25 * time.Hour); len(l.images.ran) != ran {
			l.Failf("a part was woken")
		}
		return 0
	}}.once(t, 1)
	require.Empty(t, out.failures)
	all := []app.Cause{app.AtSleep, app.BeforeDeploy, app.AfterWrites}
	require.Equal(t, [][]app.Cause{all[:2], all, all, all[2:]}, causes)
}

// The simulation has one clock, so the home's is made wrong by what the others answer.
func TestAPointExpiresOnlyByTheClocksOfAMajority(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stopped, silent []peer.ID
		stays           bool
	}{
		"the home is ahead":            {stopped: []peer.ID{2, 3}, stays: true},
		"one says so, and one is mute": {stopped: []peer.ID{2}, silent: []peer.ID{3}, stays: true},
		"another is behind":            {stopped: []peer.ID{2}},
	} {
		out := scenario{run: func(t *testing.T, w *sim.World) int {
			l := newLifeCycleRun(t, w, 3)
			defer l.stop()
			home, began := l.Node(1).Process(), time.Now()
			answer := func(nodes []peer.ID, err error) {
				for _, node := range nodes {
					peer.Handle(managerOf(l.Node(node).Process()).Peers, "stack.clock", func(context.Context, peer.ID, struct{}) (int64, error) {
						return began.UnixMilli(), err
					})
				}
			}
			answer(test.stopped, nil)
			answer(test.silent, peer.ErrUnreachable)
			release := func(app.Release) (app.Release, error) {
				return app.Release{Idle: time.Second, History: time.Minute}, nil
			}
			_, err := verb.Deploy(home.Ctx, managerOf(home), stackID, release, verb.DeployOptions{NoStart: true})
			first, _ := managerOf(home).Peek(stackID)
			for i := 0; i < 3 && err == nil; i++ {
				_, err = verb.Deploy(home.Ctx, managerOf(home), stackID, release, verb.DeployOptions{NoStart: true})
				l.Sleep(2 * time.Minute)
			}
			state, _ := managerOf(home).Peek(stackID)
			if _, missing := state.History.Find(app.Moment{ID: first.History.Newest().ID}); err != nil || (missing == nil) != test.stays {
				l.Failf("the points are %v, after the error %v", state.History.Points, err)
			}
			return 0
		}}.once(t, 1)
		require.Empty(t, out.failures, name)
	}
}

func TestAHomeWhoseClockIsBehindDatesItsPointsByTheOthers(t *testing.T) {
	t.Parallel()
	const behind = 30 * 24 * time.Hour
	out := scenario{run: func(t *testing.T, w *sim.World) int {
		l := newLifeCycleRun(t, w, 3)
		defer l.stop()
		home := l.Node(1).Process()
		for _, node := range []peer.ID{2, 3} {
			peer.Handle(managerOf(l.Node(node).Process()).Peers, "stack.clock", func(context.Context, peer.ID, struct{}) (int64, error) {
				return time.Now().Add(behind).UnixMilli(), nil
			})
		}
		deployKeeping := func(period time.Duration) ledger.History {
			_, err := verb.Deploy(home.Ctx, managerOf(home), stackID, func(app.Release) (app.Release, error) {
				return app.Release{Idle: time.Second, History: period}, nil
			}, verb.DeployOptions{NoStart: true})
			if err != nil {
				l.Failf("deploy: %v", err)
			}
			l.Sleep(2 * time.Minute)
			state, _ := managerOf(home).Peek(stackID)
			return state.History
		}
		for range 3 { // an expiry has it ask, and so leaves a point with the true time, as another home would
			deployKeeping(time.Minute)
		}
		rightlyDated := deployKeeping(time.Hour).Newest()
		for range 2 {
			history := deployKeeping(time.Hour)
			if _, err := history.Find(app.Moment{ID: rightlyDated.ID}); err != nil || time.Until(history.Newest().Time()) < behind-3*time.Minute {
				l.Failf("after %v the points are %v", rightlyDated, history.Points)
			}
		}
		return 0
	}}.once(t, 1)
	require.Empty(t, out.failures)
}
