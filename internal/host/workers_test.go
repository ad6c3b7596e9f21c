package host

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func (s *testStack) awaitFile(name string) {
	s.t.Helper()
	eventually(s.t, name+" exists", func() bool {
		_, err := os.Stat(filepath.Join(s.volume[app.Web], name))
		return err == nil
	})
}

func TestAWorkerHasTimeToPutItsJobBack(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Workers = []app.Worker{{Name: "slow", Argv: shell("trap 'sleep 12; touch /data/returned; exit' TERM; touch /data/begun; while :; do sleep 1; done")}}
	s.restart()
	s.eval("1")
	s.awaitFile("begun")
	next := s.nextRelease("green")
	next.Workers = nil
	s.deploy(next)
	s.awaitFile("returned")
	require.Greater(t, s.host.opts.Programs.Web(app.Release{Workers: make([]app.Worker, 1)}, 0).StopTimeout, 28*time.Second, "Sidekiq's timeout, and its wait after it")
}

func TestASleepDoesNotCountAsATasksRunningTime(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	// The task's date is one that has seen a sleep of an hour, once the task has begun.
	s.mustRun(`printf '#!/bin/sh\ntest -e /data/begun && echo 3600 || echo 0' >/data/date; chmod +x /data/date`)
	s.spec.Release.Env = map[string]string{"PATH": "/data:" + os.Getenv("PATH")}
	s.spec.Release.Workers = []app.Worker{{Name: "task", Argv: shell("touch /data/begun")}}
	s.restart()
	s.eval("1")
	eventually(t, "the task has finished", func() bool { w := s.Workers()[0]; return w.State == "finished" || w.Restarts > 0 })
	require.Equal(t, []app.WorkerStatus{{Name: "task", State: "finished"}}, s.Workers())
}
