//go:build long

package host

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestASleepWritesWhatAnAppsOwnTimerHasCommitted(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	const job = `until [ -e /data/due ]; do sleep 0.01; done
		psql "$DATABASE_URL" -c 'SET synchronous_commit = off' -c 'INSERT INTO t VALUES (1)' && touch /data/confirmed`
	s.mustRun(`psql "$DATABASE_URL" -c 'CREATE TABLE t (n int)'`)
	s.eval(fmt.Sprintf(`require("child_process").spawn("sh", ["-c", %q], {stdio: "ignore"}).pid`, job))
	s.mu.Lock()
	s.traffic.lastServed = time.Now().Add(-time.Hour)
	s.mu.Unlock()
	require.NoError(t, os.WriteFile(s.volume[app.Web]+"/due", nil, 0o600))
	eventually(t, "the commit is confirmed", func() bool {
		_, err := os.Stat(s.volume[app.Web] + "/confirmed")
		return err == nil
	})

	require.NoError(t, s.Freeze(s.context()))
	s.restart() // from the volumes alone, as a fork of the sleep's point
	require.Equal(t, "1", s.mustRun(`psql "$DATABASE_URL" -Atc 'SELECT count(*) FROM t'`))
}

func TestADatabaseThatRefusesAFlushDoesNotRunOnAgainstAFrozenApp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`setInterval(() => require("fs").appendFileSync("/data/alive", "."), 1)`)
	s.mustRun(`psql "$DATABASE_URL" -c '\connect template1' -c 'ALTER DATABASE app ALLOW_CONNECTIONS false'`)
	began := time.Now()
	require.NoError(t, s.Freeze(s.context()))
	alive, err := os.Stat(s.volume[app.Web] + "/alive")
	require.NoError(t, err)
	require.Greater(t, alive.ModTime().Sub(began), selfFlushWithin/4, "the app runs while its database is waited for")
}
