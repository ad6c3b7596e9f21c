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

func TestWorkersAreSupervisedWhateverTheAppsVariables(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.mustRun(`mkdir /data/bin; ln -s "$(command -v node)" /data/bin`)
	s.spec.Release.Env = map[string]string{"PATH": "/data/bin", "record": "a", "restarts": "b", "pause": "c", "began": "d", "status": "e", "ran": "f"}
	s.spec.Release.Workers = []app.Worker{{Name: "failing", Argv: shell(`echo $PATH $record $restarts $pause $began $status $ran >>/data/starts; exit 1`)}}
	begun := time.Now()
	s.restart()
	s.eval("1")
	eventually(t, "the worker has been restarted twice", func() bool { return s.Workers()[0].Restarts >= 2 })
	require.GreaterOrEqual(t, time.Since(begun), 3*time.Second, "the pauses before the restarts")
	starts, err := os.ReadFile(filepath.Join(s.volume[app.Web], "starts"))
	require.NoError(t, err)
	require.Regexp(t, `^(/data/bin a b c d e f\n){2}`, string(starts))
}
