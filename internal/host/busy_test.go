package host

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func (s *testStack) awaitBusy(reason string) {
	s.t.Helper()
	eventually(s.t, "Busy says "+reason, func() bool {
		got := s.Busy(s.context())
		return got == reason || (reason != "" && strings.Contains(got, reason))
	})
}

func TestPoolsAndPollersSleep(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	s.visit()
	poller := s.database()
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-time.After(100 * time.Millisecond):
				_, _ = poller.Exec(t.Context(), "SELECT count FROM visits")
			case <-stop:
				return
			}
		}
	}()
	s.awaitBusy("")
	close(stop)
	<-stopped

	// A pooled session that has not run since the wake is idle too.
	require.NoError(t, poller.Close(t.Context()))
	s.visit()
	s.sleep()
	require.NoError(t, s.ensureAll(s.context(), app.Parts...))
	require.NotContains(t, s.Busy(s.context()), "transaction")
}

func TestWorkPutsSleepOff(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	transaction, err := s.database().Begin(t.Context())
	require.NoError(t, err)
	require.Equal(t, "a database transaction is open", s.Busy(s.context()))
	require.NoError(t, transaction.Rollback(t.Context()))

	s.eval(`kept.job = require("child_process").spawn("sh", ["-c", "while :; do :; done"]); 0`)
	s.awaitBusy("app is working in the background")
	s.eval(`kept.job.kill()`)
	s.eval(`kept.job = require("child_process").spawn("psql", [process.env.DATABASE_URL], {stdio: ["pipe", "ignore", "inherit"]});
		kept.job.stdin.write("CREATE TABLE done (n int); INSERT INTO done VALUES (1) \\watch 0.05\n")`)
	s.awaitBusy("keeps writing to the database")
	s.eval(`kept.job.kill()`)
	s.awaitBusy("")
}

// runSession returns once the session's process has been reaped. A look that overlaps with that may count it twice, or not at all.
func (s *testStack) runSession(sql string) {
	pid := s.mustRun(fmt.Sprintf(`psql $DATABASE_URL -qAt -c %q -c "SELECT pg_backend_pid()"`, sql))
	require.Regexp(s.t, `^\d+$`, pid)
	processes, err := s.running()[app.DB].cell.OpenDir("/proc")
	require.NoError(s.t, err)
	defer processes.Close()
	eventually(s.t, "the session is gone", func() bool {
		_, err := processes.Stat(pid)
		return errors.Is(err, fs.ErrNotExist)
	})
}

func TestWorkOfProcessesThatHaveEndedPutsSleepOff(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("1")
	begin := func(program, script string) {
		s.eval(fmt.Sprintf(`kept.job?.kill(); kept.job = require("child_process").spawn(%q, [{sh: "-c", perl: "-e"}[%[1]q], %q]); 0`, program, script))
	}
	// Each step is over before the look that follows it.
	written := func() int64 { return observe(s.running()).dbWrittenBytes }
	s.runSession("CREATE TABLE done (n int)")
	before := written()
	s.runSession("INSERT INTO done VALUES (1)")
	require.Greater(t, written(), before, "by a session that has ended")

	lasting := s.database()
	_, err := lasting.Exec(s.context(), "SET synchronous_commit = off")
	require.NoError(t, err)
	before = written()
	_, err = lasting.Exec(s.context(), "INSERT INTO done VALUES (2)")
	require.NoError(t, err)
	eventually(t, "an asynchronous commit counts", func() bool { return written() > before })

	used := func() time.Duration { return observe(s.running()).cpu[app.Web] }
	idle := used()
	begin("perl", `$SIG{CHLD} = "IGNORE"; unless (fork) { 1 while (times)[0] < 0.5; exit } wait; open F, ">/tmp/ended"; sleep`)
	eventually(t, "the child has ended", func() bool { return s.eval(`require("fs").existsSync("/tmp/ended")`) == "true" })
	require.Greater(t, used()-idle, 450*time.Millisecond, "by a child that nobody waited for")

	begin("sh", `while sleep 0.2; do psql $DATABASE_URL -c "SELECT count(*) FROM done"; done >/dev/null`)
	eventually(t, "a poller that connects each time does not count as a writer", func() bool {
		reason := s.Busy(s.context())
		return !strings.Contains(reason, "database")
	})
}

func TestWorkUnderALowQuotaPutsSleepOff(t *testing.T) {
	now := time.Now()
	samples := []activity{{at: now}, {at: now.Add(time.Second), cpu: map[app.Part]time.Duration{app.Web: 50 * time.Millisecond}}}
	require.Empty(t, judge(samples, 0))
	require.Contains(t, judge(samples, 0.1), "working in the background")
}

func TestAParentThatWaitsForItsVforkedChildIsNoBlockage(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	// The child opens a named pipe before its exec, and nobody ever writes.
	s.eval(`require('child_process').spawn('/usr/bin/python3', ['-c', "import os; os.mkfifo('/tmp/f'); os.posix_spawn('/bin/true', ['true'], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, '/tmp/f', os.O_RDONLY, 0)])"]).pid`)
	eventually(t, "the parent waits", func() bool { return len(s.pids("posix_spawn")) == 2 })
	eventually(t, "no thread is blocked", func() bool { return len(s.Blockages()) == 0 })
}
