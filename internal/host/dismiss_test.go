package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestWhomAStopSignals(t *testing.T) {
	for title, want := range map[string][]int{
		"/bin/sh -c a; b": {2, 3}, "bash ./start": {2, 3}, "/bin/busybox sh start": {2, 3},
		"npm start   ": {3}, "node /usr/bin/yarn start": {3}, "/usr/bin/node --no-warnings .yarn/releases/yarn-4.1.0.cjs start": {3}, "node /opt/pnpm.cjs start": {3},
		"python3 -m celery worker": {2}, "ruby /usr/bin/bundle exec sidekiq": {2}, "node npm-mirror.js": {2}, "node job.js npm": {2}, "": {2},
	} {
		f, d := family{children: map[int][]int{stubPID: {2}, 2: {3}, 3: {4}}, titles: map[int]string{2: title, 3: "server", 4: "sh -c job"}}, dismissal{}
		require.Equal(t, want, d.next(f, stubPID), title)
		f.children[2] = append(f.children[2], 5)
		require.Empty(t, d.next(f, stubPID), "nobody gets two, and a trap's command none")
		f.children[stubPID] = []int{4}
		require.Equal(t, []int{4}, d.next(f, stubPID), "an orphan")
	}
}

func (s *testStack) dataFile(name string) string {
	s.t.Helper()
	text, err := os.ReadFile(filepath.Join(s.volume[app.Web], name))
	require.NoError(s.t, err)
	return string(text)
}

func TestAStopLeavesAProgramsChildrenToIt(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Workers = []app.Worker{
		{Name: "waits", Argv: []string{"node", "-e", `process.on("SIGTERM", () => fs.writeFileSync("/tmp/asked", ""))
			child_process.exec("touch /data/job; until [ -e /tmp/asked ]; do sleep 0.05; done", (error) => fs.writeFileSync("/data/job", String(error)))`}},
		{Name: "dies", Argv: []string{"node", "-e", `child_process.spawn("trap 'echo told >/data/orphan; exit' TERM; touch /data/orphan; while :; do sleep 1; done", {shell: true, stdio: "ignore"})`}},
	}
	s.restart()
	s.eval("1")
	s.awaitFile("job")
	s.awaitFile("orphan")
	proc := s.running()[app.Web]
	proc.stop("the test asked")
	<-proc.gone
	require.Equal(t, []any{"null", "told\n", false}, []any{s.dataFile("job"), s.dataFile("orphan"), proc.overdue.Load()})
}

func TestAWorkerIgnoresNoSignal(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Workers = []app.Worker{{Name: "task", Argv: shell("grep SigIgn /proc/self/status >/data/new; mv /data/new /data/mask")}}
	s.restart()
	s.eval("1")
	s.awaitFile("mask")
	require.Equal(t, "SigIgn:\t0000000000000000\n", s.dataFile("mask"))
}

func TestAStopReachesAWokenServerBehindNpmAndATrap(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.mustRun(`echo '{"scripts": {"start": "trap : TERM; node /app/server.js"}}' >/data/package.json`)
	s.spec.Release.Web = shell("npm --no-update-notifier --prefix /data start")
	s.restart()
	s.eval(`process.on("SIGTERM", () => (require("fs").appendFileSync("/data/signals", "1"), setTimeout(process.exit, 500)))`)
	s.sleep()
	s.eval("1")
	require.Equal(t, FromImage, s.Parts()[app.Web].Origin)
	proc := s.running()[app.Web]
	proc.stop("the test asked")
	<-proc.gone
	require.Equal(t, []any{"1", false}, []any{s.dataFile("signals"), proc.overdue.Load()})
}

func TestAProgramHearsOneSignalThoughItsScriptPassesItOn(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Web = shell(`node /app/server.js & trap 'i=0; while [ $((i += 1)) -lt 2000 ]; do :; done; kill $!; wait' TERM; wait`)
	s.restart()
	s.eval(`process.on("SIGTERM", () => (require("fs").appendFileSync("/data/signals", "1"), setTimeout(process.exit, 500)))`)
	proc := s.running()[app.Web]
	proc.stop("the test asked")
	<-proc.gone
	require.Equal(t, []any{"1", false}, []any{s.dataFile("signals"), proc.overdue.Load()})
}
