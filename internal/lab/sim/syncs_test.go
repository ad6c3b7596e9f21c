package sim_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/volume"
)

// watchedRunner keeps the options of its latest mount, and counts the flushes of all.
type watchedRunner struct {
	stack.Runner
	latest  volume.MountOptions
	flushes int
	failsAt int // the number of a flush
}

var errFlush = errors.New("the flush failed")

type watchedMount struct {
	stack.Mount
	runner *watchedRunner
}

func (r *watchedRunner) Mount(store *volume.Store, log volume.Log, opts volume.MountOptions) (stack.Mount, error) {
	r.latest = opts
	mount, err := r.Runner.Mount(store, log, opts)
	return watchedMount{mount, r}, err
}

func (m watchedMount) Flush(context.Context) error {
	if m.runner.flushes++; m.runner.flushes == m.runner.failsAt {
		return errFlush
	}
	return nil
}

func TestNoRowOrJobIsStoredAheadOfASyncThatTheAppTakesForDone(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		p := l.Node(1).Process()
		m := managerOf(p)
		visit, err := m.Visit(p.Ctx, stackID, stack.ToDeploy)
		if err != nil {
			l.Failf("no visit: %v", err)
			return
		}
		defer visit.Leave()
		running, _, _ := visit.Instance(p.Ctx)
		spec, watched := running.(*instance).spec, &watchedRunner{Runner: m.Runner}
		m.Runner = watched
		spec.Witness.Close() // from now on, a sync may have been cut short at any time
		_, _ = spec.Volume(p.Ctx, app.Web, 0)
		for _, server := range []app.Part{app.DB, app.Cache} {
			watched.flushes = 0
			_, err := spec.Volume(p.Ctx, server, 0)
			if before := watched.latest.BeforeWrite; err != nil || before == nil || before() != nil || watched.flushes == 0 {
				l.Failf("a write of %s does not wait for /data: %v", server, err)
			}
		}
	})
}

func TestAMarkThatLosesItsVolumeSaysWhatBecameOfIt(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		p := l.Node(1).Process()
		m := managerOf(p)
		visit, err := m.Visit(p.Ctx, stackID, stack.ToRun)
		if err != nil {
			l.Failf("no visit: %v", err)
			return
		}
		defer visit.Leave()
		running, _, _ := visit.Instance(p.Ctx)
		m.Runner = &watchedRunner{Runner: m.Runner, failsAt: 1}
		_, _ = running.(*instance).spec.Volume(p.Ctx, app.Web, 0)
		_, err = verb.Mark(p.Ctx, m, stackID, app.Marked, "label")
		if !errors.Is(err, stack.ErrUnavailable) || !strings.Contains(err.Error(), "no point was made") {
			l.Failf("the mark ended with: %v", err)
		}
	})
}
