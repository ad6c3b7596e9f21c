package host

import (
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
