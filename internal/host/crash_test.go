package host

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

// holdsAJob is a worker that needs a SIGTERM, and then the file go, to put its job back.
const holdsAJob = "trap 'until [ -e /data/go ]; do sleep 0.1; done; touch /data/returned; exit' TERM; touch /data/begun; while :; do sleep 0.1; done"

func (s *testStack) makeFile(name string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.volume[app.Web], name), nil, 0o644))
}

func stackWithAJob(t *testing.T, server string) *testStack {
	s := puppetStack(t, Options{})
	s.spec.Release.Web, s.spec.Release.Workers = shell(server), []app.Worker{{Name: "worker", Argv: shell(holdsAJob)}}
	s.restart()
	return s
}

func TestWorkersStopInOrderWhileTheSuccessorOfTheirServerAnswers(t *testing.T) {
	t.Parallel()
	for _, hasSlept := range []bool{false, true} {
		s := stackWithAJob(t, "node server.js")
		s.eval("1")
		s.awaitFile("begun")
		if hasSlept {
			s.sleep()
			s.eval("1")
		}
		init := s.running()[app.Web].cell.Init
		require.NoError(t, init.Signal(syscall.SIGKILL))
		<-init.Ended()
		s.eval("1")
		require.Contains(t, s.logText(), "app is stopped: it exited with status 137")
		s.makeFile("go")
		s.awaitFile("returned")
	}
}

func TestWorkersStopInOrderAfterAFailedBootAndTheAppIsTriedAgain(t *testing.T) {
	t.Parallel()
	s := stackWithAJob(t, "[ -e /data/go ] && touch /data/again && exec node server.js; until [ -e /data/begun ]; do sleep 0.1; done; exit 3")
	require.ErrorContains(t, s.Ensure(s.context(), app.Web), "status 3")
	s.makeFile("go")
	s.awaitFile("returned")
	s.awaitFile("again")
}

func TestAStopWaitsForSidekiqUnlessTheStackMustLeave(t *testing.T) {
	t.Parallel()
	const sidekiq = `process.title = "sidekiq 7.3.9 my shop [1 of 5 busy]"; const fs = require("fs")
		process.on("SIGTERM", () => setInterval(() => fs.existsSync("/data/go") && process.exit(fs.writeFileSync("/data/returned", "")), 20))
		fs.writeFileSync("/data/begun", ""); setInterval(() => {}, 1e6)`
	for _, mustLeave := range []bool{false, true} {
		s := puppetStack(t, Options{})
		s.spec.Release.Web = shell("node -e '" + sidekiq + "' & exec node server.js")
		s.restart()
		s.eval("1")
		s.awaitFile("begun")
		old := s.running()[app.Web]
		old.StopTimeout = time.Millisecond
		s.SetRelease(s.nextRelease("green"), s.spec.BundleDir)
		if mustLeave {
			s.HurryOldVersions(0, time.Second)
			require.NoError(t, s.wait(s.context(), old.gone))
			continue
		}
		time.Sleep(500 * time.Millisecond)
		s.makeFile("go")
		s.awaitFile("returned")
	}
}

func TestRepeatedCrashesDoNotPileUpWorkers(t *testing.T) {
	t.Parallel()
	s := stackWithAJob(t, "node server.js")
	begun := filepath.Join(s.volume[app.Web], "begun")
	for crashes := range maxOutlived + 3 {
		s.eval("1")
		if crashes < maxOutlived {
			s.awaitFile("begun")
			require.NoError(t, os.Remove(begun))
		}
		init := s.running()[app.Web].cell.Init
		require.NoError(t, init.Signal(syscall.SIGKILL))
		<-init.Ended()
	}
	s.eval("1")
	require.NoFileExists(t, begun)
	s.makeFile("go")
	s.awaitFile("returned")
	s.awaitFile("begun")
}

func TestAFailureOutlastsADeployThatIsCalledOff(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Web = shell("exit 3")
	s.restart()
	require.ErrorContains(t, s.Ensure(s.context(), app.Web), "status 3")
	place, err := s.web.Place()
	require.NoError(t, err)
	require.NoError(t, place.Vacate(s.context()))
	place.GiveBack()
	require.Contains(t, s.Part(app.Web).Failure, "status 3")

	s.SetRelease(s.spec.Release, s.bundleDir)
	require.Empty(t, s.Part(app.Web).Failure, "another release has not failed yet")
}
